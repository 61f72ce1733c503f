package api

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"lockstep/internal/control/draft"
)

// untagged stands for the ETag of something that exists and has none. Only * matches it.
const untagged = "*"

// checkPreconditions holds If-Match and If-None-Match against a thing's ETag, which is empty if it does not exist.
func (c *call) checkPreconditions(etag string) error {
	c.conditional = true
	err := c.checkMatch(etag)
	if match, _ := c.lists("If-None-Match", etag); err == nil && match {
		return failure{http.StatusPreconditionFailed, "it exists, and If-None-Match says that it should not"}
	}
	return err
}

func (c *call) checkMatch(etag string) error {
	switch match, listed := c.lists("If-Match", etag); {
	case match || !listed:
		return nil
	case etag == "":
		return failure{http.StatusPreconditionFailed, "it does not exist, and If-Match says that it should"}
	case etag == untagged:
		return failure{http.StatusPreconditionFailed, "this path has no ETag for If-Match to match"}
	}
	return failure{http.StatusPreconditionFailed, fmt.Sprintf("it has changed, and its ETag is now %q; read it again", etag)}
}

// checkDefaultPreconditions is for a change whose edit has checked none, so that no call ignores them. Whatever belongs to a
// channel has the channel's ETag.
func (c *call) checkDefaultPreconditions(d *draft.Draft) error {
	if c.conditional {
		return nil
	}
	if !strings.HasPrefix(c.route.path, "/v1/channels/") {
		return c.checkPreconditions(untagged)
	}
	return c.checkChannelsPreconditions(d, c.name())
}

func (c *call) checkChannelsPreconditions(d *draft.Draft, name string) error {
	ch, err := d.Channel(name)
	if err != nil {
		return err
	}
	err = c.checkPreconditions(tagOf(ch.KeysRevision))
	if err != nil {
		return fmt.Errorf("channel %s: %w", name, err)
	}
	return nil
}

// checkOneETagEach is for a change of several channels. Those that changed together have the same ETag, so one's could otherwise
// vouch for another whose own is stale.
func (c *call) checkOneETagEach(d *draft.Draft, names []string) error {
	listed := strings.FieldsFunc(strings.Join(c.request.Header.Values("If-Match"), ","), func(r rune) bool { return strings.ContainsRune("\", \t", r) })
	if len(listed) < 2 {
		return nil
	}
	var own []string
	for _, name := range names {
		ch, err := d.Channel(name)
		if err != nil {
			return err
		}
		own = append(own, tagOf(ch.KeysRevision))
	}
	slices.Sort(own)
	slices.Sort(listed)
	if !slices.Equal(own, listed) {
		return failure{http.StatusPreconditionFailed, "If-Match must list the present ETag of each channel, once for each; read them again"}
	}
	return nil
}

func (c *call) lists(header, etag string) (match, present bool) {
	values := c.request.Header.Values(header)
	for tag := range strings.SplitSeq(strings.Join(values, ","), ",") {
		tag = strings.TrimSpace(tag)
		if header == "If-None-Match" { // which compares weakly
			tag = strings.TrimPrefix(tag, "W/")
		}
		tag = strings.Trim(tag, `"`)
		match = match || etag != "" && (tag == etag || tag == "*")
	}
	return match, len(values) > 0
}
