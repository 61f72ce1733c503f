package draft

import (
	"reflect"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// keepStreamKey gives a pushed feed that names no key the one that its channel has, or else a new one.
// A feed that is no longer pushed loses the key that it had.
func keepStreamKey(keys document.Keys, own document.Document) {
	feed, _ := keys["feed"].(document.Keys)
	was, _ := own.Keys()["feed"].(document.Keys)
	isPushed := document.Text(feed["input"]) == config.PushInput || document.Text(feed["backup"]) == config.PushInput
	switch {
	case !isPushed && reflect.DeepEqual(feed["key"], was["key"]):
		delete(feed, "key")
	case !isPushed || feed["key"] != nil:
	case was["key"] != nil:
		feed["key"] = was["key"]
	default:
		feed["key"] = config.NewStreamKey()
	}
}

// checkPush refuses a push that could not arrive, and keys that an earlier release could not read.
func (d *Draft) checkPush(e *edit, nodes *config.Cluster) error {
	switch {
	case e.is == nil || e.is.Feed == nil:
	case !d.topology.Gate().Writes(outcome.Recorded) && (e.is.Feed.IsPushed() || hasFeedKey(e.next.Keys, "conceal")):
		return refuse(Conflict, "channel %s: a feed can be a push, or have `conceal`, only once every store and packager is upgraded", e.is.Name)
	case e.is.Feed.IsPushed() && (e.was == nil || !e.was.Feed.IsPushed()) && !e.restores() && len(nodes.Gateways()) == 0:
		return refuse(Mistake, "channel %s: feed: no encoder takes pushes; give one at each site a `push` address", e.is.Name)
	}
	return nil
}

func hasFeedKey(keys document.Document, key string) bool {
	feed, _ := keys.Keys()["feed"].(document.Keys)
	return feed[key] != nil
}
