package draft

import (
	"strings"

	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

func hidesPassphrase(value document.Document) bool {
	return strings.Contains(string(value), config.HiddenPassphrase)
}

// withPassphrasesOf gives a value that a reader was shown the passphrases of the one that it was made from. An address that
// has been edited gets none, since it may now lead to somebody else.
func withPassphrasesOf(shown, own document.Document) document.Document {
	if !hidesPassphrase(shown) {
		return shown
	}
	return document.Of(unhide(shown.Value(), own.Value()))
}

func unhide(shown, own any) any {
	keys, isObject := shown.(document.Keys)
	ownKeys, _ := own.(document.Keys)
	for key, value := range keys {
		keys[key] = unhide(value, ownKeys[key])
	}
	text, isText := own.(string)
	if !isObject && isText && document.Text(shown) == config.WithoutSecrets(text) {
		return own
	}
	return shown
}

// keepPassphrases refuses a channel in which the text that hides a passphrase would become one.
func (e *edit) keepPassphrases() error {
	was := e.before().Keys
	e.next.Keys = withPassphrasesOf(e.next.Keys, was)
	feedOf := func(keys document.Document) document.Document { return document.Of(keys.Keys()["feed"]) }
	if hidesPassphrase(e.next.Keys) && feedOf(e.next.Keys) != feedOf(was) {
		return refuse(Mistake, "channel %s: feed: %q is what a reader sees in place of a passphrase; give the real one", e.next.Name, config.HiddenPassphrase)
	}
	return nil
}
