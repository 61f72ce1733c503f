package config

import (
	"cmp"
	"slices"
	"time"
	"unique"

	"lockstep/internal/outcome"
)

// DefaultGroup is how a file or a command names the group of the nodes and channels that name none.
const DefaultGroup = "default"

// GroupLabel returns a group's name as people write it.
func GroupLabel(group string) string { return cmp.Or(group, DefaultGroup) }

// GroupNamed is the inverse of GroupLabel.
func GroupNamed(label string) string { return unless(label, DefaultGroup) }

// group reads a group's name, and notes where it was first used.
func (v value) group() string {
	name := ""
	if v.present() {
		name = GroupNamed(v.name())
	}
	if _, known := v.r.groups[name]; !known {
		v.r.groups[name] = v
	}
	return unique.Make(name).Value() // one copy for all its channels
}

func readMoves(ch *Channel, v value) {
	changes := slices.Clone(v.r.storeChanges[ch.Group])
	for _, item := range v.list(0, MaxMoves) {
		field := item.fields("to", "from")
		m := Move{From: field("from").required().time(time.Time{}), To: field("to").required().group()}
		switch {
		case v.r.failed():
		case m.To == ch.LastGroup():
			field("to").failf("%s is in group %s by then", ch.Name, GroupLabel(m.To))
		case !m.From.After(ch.Start(ch.First)):
			// Only a next voter set makes sure that the old stores have let go, and it needs a slot to follow.
			field("from").failf("must be after the channel's start")
		case len(ch.Moves) > 0 && m.From.Sub(ch.Moves[len(ch.Moves)-1].From) < MoveTakes+StoreChangeSpacing:
			field("from").failf("must be at least %s after the move before it", MoveTakes+StoreChangeSpacing)
		default:
			changes = append(changes, v.r.storeChanges[m.To]...)
			checkMoveSpacing(m, changes, field("from"))
		}
		ch.Moves = append(ch.Moves, m)
	}
}

func checkMoveSpacing(m Move, changes []storeChange, where value) {
	for site := range outcome.Site(outcome.Sites) {
		for _, other := range changes {
			if other.site != site && m.At(site).Sub(other.at).Abs() < StoreChangeSpacing {
				where.failf("the move takes %s, and one of its groups changes a store too close to it (line %d); leave %s between them",
					MoveTakes, other.where.line, StoreChangeSpacing)
				return
			}
		}
	}
}

// checkGroups demands of each group a store for every slot at every site, and a packager in every region.
func checkGroups(c *Cluster, r *reader) {
	for _, g := range c.Groups() {
		if g.OnlyForControl() {
			continue
		}
		where := r.groups[g.Name]
		checkSpacing(r.storeChanges[g.Name])
		for site, stores := range g.Stores {
			if len(stores) == 0 {
				where.failf("group %s has no store at %s", GroupLabel(g.Name), c.Sites[site].Name)
				return
			}
		}
		for _, region := range c.Regions {
			if !slices.ContainsFunc(g.Packagers, func(p *Packager) bool { return p.Region == region.Name }) {
				where.failf("group %s has no packager in %s", GroupLabel(g.Name), region.Name)
				return
			}
		}
	}
	x := c.lookup()
	for _, ch := range c.Channels {
		if name := GroupNamed(ch.Encoders); ch.Encoders != "" && x.named[name] == nil {
			r.groups[name].failf("group %s has no stores", ch.Encoders)
		}
	}
	for _, site := range c.Sites {
		for _, e := range site.Encoders {
			if e.Group != "" && x.named[e.Group] == nil {
				r.groups[e.Group].failf("group %s has no stores", e.Group)
			}
		}
	}
}
