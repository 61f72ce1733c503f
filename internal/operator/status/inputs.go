package status

import (
	"fmt"
	"slices"
	"strings"

	"lockstep/internal/encoder/transcoder"
	"lockstep/internal/node/storenode"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// Input is what one site's encoder is getting of a channel's feed.
type Input struct {
	Site string `json:"site"`
	storenode.InputStatus
}

func (in Input) String() string { return fmt.Sprintf("%s: %s (%s)", in.Site, in.Condition, in.Detail) }

// inputs has each channel's, in the order of the sites.
type inputs map[string][]Input

func inputsOf(c *config.Cluster, got answers) inputs {
	all := inputs{}
	for _, s := range c.Stores() {
		all.add(c.Sites[s.Site].Name, got.stores[s.Name].said.Encoders)
	}
	return all
}

// add keeps one for each site, though around a move an encoder reports to two stores.
func (all inputs) add(site string, encoders []storenode.EncoderStatus) {
	for _, e := range encoders {
		for _, in := range e.Inputs {
			if !slices.ContainsFunc(all[in.Channel], func(known Input) bool { return known.Site == site }) {
				all[in.Channel] = append(all[in.Channel], Input{site, in})
			}
		}
	}
}

// inputTroubles words each condition that keeps encoders from making a channel, with the first site's detail.
func inputTroubles(all []Input) string {
	var firsts []Input
	sites := map[string][]string{}
	for _, in := range all {
		if !in.Troubled() && !willFail(in, all) {
			continue
		}
		if sites[in.Condition] == nil {
			firsts = append(firsts, in)
		}
		sites[in.Condition] = append(sites[in.Condition], in.Site)
	}
	var words []string
	for _, in := range firsts {
		words = append(words, fmt.Sprintf("%s at %s (%s)", in.Condition, list(sites[in.Condition]), in.Detail))
	}
	return strings.Join(words, "; ")
}

// willFail reports whether a site is not ready for a channel's start. A feed that no site has yet may only be sent later.
func willFail(in Input, all []Input) bool {
	awaited := []string{transcoder.NoPackets.String(), transcoder.NoAnchor.String(), transcoder.NoKeyframe.String()}
	return in.Unready() && (!slices.Contains(awaited, in.Condition) || slices.ContainsFunc(all, Input.Works))
}

// neededForFeeds covers the inputs of which no store lacks a copy so far: a push, a backup, and the feed of a channel that is about to start.
func neededForFeeds(site string, channels []Channel) string {
	for _, ch := range channels {
		isFed := slices.ContainsFunc(ch.Inputs, func(in Input) bool { return in.Site == site && in.Works() })
		for _, in := range ch.Inputs {
			if in.OnAir && in.OnlyThrough == site {
				return ch.Name + " would be off air until its venue pushes to another site"
			}
			if in.Site != site && (willFail(in, ch.Inputs) || isFed && in.Troubled() && !ch.sites.anyFed()) {
				return fmt.Sprintf("%s would lack an input: %s at %s", ch.Name, in.Condition, in.Site)
			}
		}
		if !ch.ended && ch.Feeds.hasOnlyBackup(site) {
			return ch.Name + " would lose its backup input, which no other site gets"
		}
	}
	return ""
}

// explainInputs gives the encoders' own word for why a channel lacks media.
func (c *Channel) explainInputs() {
	switch why := inputTroubles(c.Inputs); {
	case why == "":
	case c.State == OK, c.State == Starting:
		c.worsen(Degraded, "%s", why)
	case c.State == OffAir && !c.ended:
		c.Reason = why
	case c.State == Gap && c.onlyFedSite() != "":
		c.Reason += fmt.Sprintf(": only %s gets the feed, so whatever it lacks is a gap; feed the other sites too or use `input: push`, and see `feed.conceal` (%s)", c.onlyFedSite(), why)
	case c.State == Degraded, c.State == Gap:
		c.Reason += ": " + why
	}
}

// onlyFedSite returns "" unless the feed works at just one.
func (c *Channel) onlyFedSite() string {
	working := slices.DeleteFunc(slices.Clone(c.Inputs), func(in Input) bool { return !in.Works() })
	if len(working) != 1 {
		return ""
	}
	return working[0].Site
}

// encodersOf lists a site's encoders as its stores hear them. A site's state goes by its stores, which tell of any lack of copies.
func encodersOf(c *config.Cluster, site outcome.Site, got answers, channels []Channel) (nodes []Node) {
	heard, unheard, toMake := map[string][]storenode.EncoderStatus{}, map[string]int{}, map[string]int{}
	allTell := true // a store that states no version is of a release that lists no encoders
	for _, s := range c.Sites[site].Stores {
		allTell = allTell && got.stores[s.Name].err == nil && got.stores[s.Name].said.Version != ""
		for _, e := range got.stores[s.Name].said.Encoders {
			heard[e.Name] = append(heard[e.Name], e)
		}
	}
	for i, ch := range c.Channels {
		isOurs := ch.Feed != nil || !ch.External
		if isOurs && slices.Contains(channels[i].Unfed, c.Sites[site].Name) {
			unheard[c.EncoderOf(site, ch)]++
		}
		if ch.Feed != nil && channels[i].Live < ch.End {
			toMake[c.EncoderOf(site, ch)]++
		}
	}
	for _, e := range c.Sites[site].Encoders {
		node, feeds := Node{Name: e.Name, Health: Health{State: OK}}, inputs{}
		feeds.add("", heard[e.Name])
		switch {
		case heard[e.Name] != nil:
			node.Version, node.Channels = heard[e.Name][0].Version, len(feeds)
			if node.Kept = heard[e.Name][0].Kept; node.Kept.Alarm != "" {
				node.worsen(Degraded, "input that is not on air is at risk: %s", node.Kept.Alarm)
			}
		case unheard[e.Name] > 0:
			node.worsen(Down, "its stores do not hear it, and lack copies of %s", count(unheard[e.Name], "channel"))
		case allTell && toMake[e.Name] > 0:
			node.worsen(Down, "its stores do not hear it, and it has %s to make", count(toMake[e.Name], "channel"))
		default:
			node.worsen(Unheard, "no store that answers has heard from it lately, as is usual if it has no channel on air")
		}
		for _, said := range heard[e.Name] {
			if i := slices.IndexFunc(said.Inputs, storenode.InputStatus.Troubled); i >= 0 {
				node.worsen(Degraded, "%s: %s", said.Inputs[i].Channel, said.Inputs[i].Condition)
			}
		}
		nodes = append(nodes, node)
	}
	return nodes
}
