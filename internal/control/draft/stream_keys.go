package draft

import (
	"reflect"
	"slices"

	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// keepStreamKey gives a pushed feed that names no key the one that its channel has, or else a new one.
// A feed that is no longer pushed loses the key that it had.
func keepStreamKey(keys document.Keys, own document.Document) {
	feed, _ := keys["feed"].(document.Keys)
	was, _ := own.Keys()["feed"].(document.Keys)
	switch {
	case !isPushed(feed) && reflect.DeepEqual(feed["key"], was["key"]):
		delete(feed, "key")
	case !isPushed(feed) || feed["key"] != nil:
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

// mergeAroundStreamKey is merge, but a channel keeps its stream key unless the operator has edited that. The cluster deals and
// rotates keys, which is no conflict with an edit of the feed, and not even force brings back one that may have leaked.
func (ap *applying) mergeAroundStreamKey(key string, v versions) (value, last document.Document, err error) {
	if kind, _ := document.SplitKey(key); kind != document.Channel || streamKeyOf(v.current) == nil || ap.editsStreamKey(key, v) {
		return ap.merge(key, v)
	}
	inFile, inPlan := streamKeyOf(v.wanted), streamKeyOf(v.current)
	v.current, v.replaced = withStreamKey(v.current, inFile), slices.Clone(v.replaced)
	for i, replaced := range v.replaced {
		v.replaced[i] = withStreamKey(replaced, inFile)
	}
	value, last, err = ap.merge(key, v)
	return withStreamKey(value, inPlan), last, err
}

func (ap *applying) editsStreamKey(key string, v versions) bool {
	isInFile := func(other document.Document) bool { return streamKeyOf(other) == streamKeyOf(v.wanted) }
	if ap.hasBase || ap.fromExport {
		return !isInFile(v.base)
	}
	return !isInFile(v.said) && !slices.ContainsFunc(ap.replacedAfter(key, 0), isInFile)
}

// streamKeyOf returns a channel's as a string, or nil.
func streamKeyOf(channel document.Document) any {
	feed, _ := channel.Keys()["feed"].(document.Keys)
	if key, isText := feed["key"].(string); isText {
		return key
	}
	return nil
}

// withStreamKey leaves a channel as it is unless it has a push.
func withStreamKey(channel document.Document, key any) document.Document {
	keys := channel.Keys()
	feed, _ := keys["feed"].(document.Keys)
	if !isPushed(feed) {
		return channel
	}
	feed["key"] = key
	return document.Of(document.WithoutNulls(keys))
}

func isPushed(feed document.Keys) bool {
	return document.Text(feed["input"]) == config.PushInput || document.Text(feed["backup"]) == config.PushInput
}
