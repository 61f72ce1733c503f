package config

import (
	"encoding/base64"
	"maps"
	"slices"
	"strings"
)

const (
	// MaxWebhooks bounds them, since the control log keeps a backlog for each.
	MaxWebhooks = 4
	// webhookSecretPrefix is that of the Standard Webhooks specification, whose libraries take such a secret as it is.
	webhookSecretPrefix = "whsec_"
	// The specification bounds a key's bytes so.
	leastWebhookKey, mostWebhookKey = 24, 64
)

// Webhook is a receiver of channels' milestones.
type Webhook struct{ URL, Secret string }

// Key returns the bytes that sign its requests, or nil if this copy of the plan hides them.
func (w Webhook) Key() []byte {
	text, hasPrefix := strings.CutPrefix(w.Secret, webhookSecretPrefix)
	key, err := base64.StdEncoding.DecodeString(text)
	if !hasPrefix || err != nil || len(key) < leastWebhookKey || len(key) > mostWebhookKey {
		return nil
	}
	return key
}

// readWebhooks quotes no value in a mistake, since both may be secret.
func readWebhooks(v value) (hooks map[string]Webhook) {
	for _, entry := range v.entries() {
		field := entry.fields("url", "secret")
		w := Webhook{field("url").required().text(), field("secret").required().text()}
		switch {
		case !namePattern.MatchString(entry.key):
			entry.failf("expected %s", nameForm)
		case len(hooks) == MaxWebhooks:
			entry.failf("at most %d webhooks are allowed", MaxWebhooks)
		case !isSecureURL(w.URL):
			field("url").failf("expected an https:// URL, or http:// on loopback, with no user or password")
		case w.Key() == nil && w.Secret != WithoutSecrets(webhookSecretPrefix):
			field("secret").failf("must be %q and then %d to %d bytes in base64, as from `openssl rand -base64 32`", webhookSecretPrefix, leastWebhookKey, mostWebhookKey)
		case hooks == nil:
			hooks = map[string]Webhook{entry.key: w}
		default:
			hooks[entry.key] = w
		}
	}
	return hooks
}

func marshalWebhooks(hooks map[string]Webhook) mapping {
	m := block()
	for _, name := range slices.Sorted(maps.Keys(hooks)) {
		m.set(name, line().set("url", hooks[name].URL).set("secret", hooks[name].Secret))
	}
	return m
}
