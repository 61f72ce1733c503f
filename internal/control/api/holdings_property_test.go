package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lockstep/internal/archive/reconcile"
	"lockstep/internal/control/catalog"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
	"lockstep/internal/protocol/holdings"
)

// mediaWorld plays stores and archives around the real API, catalog, reconcile and holdings. Its operator does whatever they permit.
// The simulator runs the stores' own side.
type mediaWorld struct {
	*cluster
	dice     *rand.Rand
	channels map[string]*mediaChannel
	down     map[string]bool   // stores and regions
	archives map[string]uint64 // by region
	regions  []string          // those of the plan
	history  []string
}

// mediaChannel has whole spans in each of its sets.
type mediaChannel struct {
	listed  holdings.Slots
	damaged holdings.Slots            // one segment is lost, so no archive takes the rest
	copies  map[string]holdings.Slots // by store or region
	moveTo  string                    // a group, until the move is tidied away
}

func newMediaWorld(t *testing.T, seed uint64) *mediaWorld {
	var packagers []string
	for i, group := range []string{"default", "g1", "g2"} {
		packagers = append(packagers, fmt.Sprintf("{name: east-%d, group: %s, address: 'east%[1]d:1', viewers: ':80', data: d}", i, group))
	}
	east := "  - {name: east, archive: {dir: archive}, packagers: [" + strings.Join(packagers, ", ") + "]}\n"
	text, _, _ := strings.Cut(strings.Replace(planText(3, ""), "ladders:", east+"ladders:", 1), "channels:")
	w := &mediaWorld{
		cluster: newCluster(t, strings.ReplaceAll(text, "24h", "20m")+"channels: []\n"), dice: rand.New(rand.NewPCG(seed, 0)),
		channels: map[string]*mediaChannel{}, down: map[string]bool{}, archives: map[string]uint64{}, regions: []string{"north", "south", "east"},
	}
	for _, region := range w.regions {
		w.claim(region)
	}
	for _, name := range []string{"news", "match"} {
		w.admin().expect(201, "PUT /v1/channels/"+name, `{"ladder": "hd", "group": "default", "encoders": "default", "start": `+w.in(time.Minute)+`}`)
		w.channels[name] = &mediaChannel{copies: map[string]holdings.Slots{}}
	}
	w.members[0].AskStore = w.askStore
	return w
}

func oneOf[T any](dice *rand.Rand, all ...T) T { return all[dice.IntN(len(all))] }

func (w *mediaWorld) command(c catalog.Command) {
	w.commit(&state.Change{Catalog: []catalog.Command{c}})
}

func (w *mediaWorld) claim(region string) {
	w.archives[region] = w.dice.Uint64() | 1
	w.command(catalog.Command{Claim: &catalog.Claim{Region: region, Archive: w.archives[region]}})
}

func (w *mediaWorld) nodes() *config.Topology {
	nodes, err := w.members[0].state.Topology().Parsed()
	w.must(err)
	return nodes
}

// planned returns a channel, the stores that packagers ask for it, and its terms. A deleted channel's is nil.
func (w *mediaWorld) planned(name string) (g reconcile.Grid, stores []string, terms catalog.Terms) {
	plan := w.members[0].state
	plan.ReadCatalog(func(c *catalog.State) { terms = c.Terms(name) })
	if !plan.Channel(name).Exists() {
		return g, nil, terms
	}
	ch, err := plan.Channel(name).Read(w.nodes())
	w.must(err)
	if !ch.Archived {
		stores = w.nodes().Nodes().Voters(ch)
	}
	return reconcile.Grid{Channel: ch, Span: w.nodes().Nodes().ArchiveSpan}, stores, terms
}

func (ch *mediaChannel) at(places []string) (slots holdings.Slots) {
	for _, place := range places {
		slots = slots.Union(ch.copies[place])
	}
	return slots
}

func (w *mediaWorld) running(places []string) []string {
	return slices.DeleteFunc(slices.Clone(places), func(place string) bool { return w.down[place] })
}

func (w *mediaWorld) proof(name string) holdings.Proof {
	g, _, terms := w.planned(name)
	var reports []holdings.Report
	for _, region := range w.running(w.regions) {
		reports = append(reports, holdings.Report{Region: region, Archive: w.archives[region], Verified: w.channels[name].copies[region], Terms: g.ForStores(terms)})
	}
	return holdings.Freeable(g.ForStores(terms), reports)
}

func (w *mediaWorld) askStore(_ context.Context, store string) map[string]draft.StoreSays {
	if w.down[store] {
		return nil
	}
	says := map[string]draft.StoreSays{}
	for name, ch := range w.channels {
		if _, stores, _ := w.planned(name); slices.Contains(stores, store) {
			proof := w.proof(name)
			kept := ch.copies[store].Minus(proof.Twice)
			says[name] = draft.StoreSays{Holdings: &holdings.Statement{Archived: proof, Copies: []holdings.Slots{kept}, Kept: kept, Owed: ch.at(stores).Minus(proof.Twice)}}
		}
	}
	return says
}

// pass lets time go by. Stores publish, copy and free, and archives record and delete.
func (w *mediaWorld) pass() {
	w.wait(oneOf[time.Duration](w.dice, 1, 2, 12) * time.Minute)
	now := catalog.At(w.time())
	w.command(catalog.Command{Advance: &catalog.Advance{Mark: now, Latest: now}})
	names := slices.Sorted(maps.Keys(w.channels))
	for _, name := range names {
		w.tendStores(name)
	}
	for _, region := range w.running(w.regions) {
		reached := now
		for _, name := range names {
			reached = min(reached, w.tendArchive(name, region))
		}
		w.command(catalog.Command{Reach: &catalog.Reach{Region: region, Archive: w.archives[region], Reached: reached}})
	}
}

func (w *mediaWorld) tendStores(name string) {
	ch, c := w.channels[name], w.nodes().Nodes()
	g, stores, _ := w.planned(name)
	if stores == nil {
		return
	}
	fresh, third := g.Below(g.Channel.SlotAt(w.time())).Minus(ch.listed), outcome.Site(w.dice.IntN(outcome.Sites))
	proved := w.proof(name).Twice
	for site := range outcome.Site(outcome.Sites) {
		if keeper := c.Keeper(site, g.Channel); !w.down[keeper] && w.dice.IntN(3) == 0 {
			ch.copies[keeper] = ch.copies[keeper].Union(ch.at(w.running(stores)).Minus(proved))
		}
		for _, t := range c.Tenures(site, g.Channel) {
			if site != third {
				ch.copies[t.Store] = ch.copies[t.Store].Union(fresh.Intersect(g.Over(t.From, t.To)))
			}
		}
	}
	ch.listed = ch.listed.Union(fresh)
	for _, store := range stores {
		ch.copies[store] = ch.copies[store].Minus(proved.Intersect(g.Below(g.Channel.SlotAt(w.time().Add(-c.Retention)))))
	}
}

// tendArchive returns the region's reach. It fails the test if the region passes a loss over in silence.
func (w *mediaWorld) tendArchive(name, region string) catalog.Time {
	ch := w.channels[name]
	g, stores, terms := w.planned(name)
	if g.Channel == nil {
		return catalog.Never
	}
	everywhere := slices.Concat(stores, w.regions)
	compare := func() reconcile.Plan {
		has := ch.copies[region]
		handedOn := has
		for other, wanted := range g.WantedElsewhere(terms, region) {
			handedOn = handedOn.Minus(wanted.Minus(ch.at(w.running([]string{other}))))
		}
		return reconcile.Compare(reconcile.Situation{
			Grid: g, Terms: terms, Region: region, Archive: w.archives[region], Decided: ch.listed.FirstMissing(g.Channel.First), Stored: ch.at(stores),
			Listing: reconcile.Listing{Listed: ch.listed, Present: has, Whole: has, Checked: has, HandedOn: handedOn, Nowhere: ch.listed.Minus(ch.at(everywhere)).Union(ch.damaged)},
		})
	}
	plan := compare()
	duty, _ := terms.Of(region)
	gets := plan.Record.Union(plan.Copy).Intersect(ch.at(w.running(everywhere))).Minus(ch.damaged)
	if w.dice.IntN(2) == 0 {
		gets = gets.Intersect(g.Touching(duty.Owed)) // the rest is a backlog
	}
	w.demandNoneDeleted(name, region, plan.Delete)
	ch.copies[region] = ch.copies[region].Union(gets).Minus(plan.Delete)
	plan = compare()
	if lost := ch.listed.Minus(ch.at(everywhere)).Intersect(g.Touching(duty.Owed)); !lost.Within(plan.Lost) {
		w.Fatalf("%s has lost %v of %s, and reports %v, after %q", region, lost, name, plan.Lost, w.history)
	}
	return plan.Reached
}

// harm is a fault, which may destroy a span's last copies.
func (w *mediaWorld) harm() {
	name, region := oneOf(w.dice, "news", "match"), oneOf(w.dice, w.regions...)
	ch, store := w.channels[name], oneOf(w.dice, w.nodes().Nodes().Stores()...).Name
	switch w.dice.IntN(8) {
	case 0:
		w.wipe(store)
	case 1:
		w.wipe(region)
		w.claim(region)
	case 2:
		if g, _, _ := w.planned(name); g.Channel != nil {
			ch.damaged = ch.damaged.Union(g.Over(g.Channel.SlotAt(w.time()), g.Channel.SlotAt(w.time())+1))
		}
	case 3:
		clear(w.down)
	case 4:
		w.down[store] = true
	default:
		w.down[region] = !w.down[region]
	}
}

func (w *mediaWorld) wipe(place string) {
	w.history = append(w.history, "wipe "+place)
	for _, ch := range w.channels {
		delete(ch.copies, place)
	}
}

func (w *mediaWorld) try(request, format string, args ...any) bool {
	body := fmt.Sprintf(format, args...)
	done := w.admin().call(request, body).Code == 200
	if done {
		w.history = append(w.history, request+" "+body)
	}
	return done
}

// operate makes one change, if the guards let it.
func (w *mediaWorld) operate() {
	name, store := oneOf(w.dice, "news", "match"), oneOf(w.dice, w.nodes().Nodes().Stores()...)
	ch, patch, leader := w.channels[name], "PATCH /v1/channels/"+name, w.members[0]
	switch w.dice.IntN(11) {
	case 0:
		group := oneOf(w.dice, "default", "g1", "g2")
		if ch.moveTo == "" && w.try(patch, `{"moves": [{"to": %q, "from": %s}]}`, group, w.in(time.Minute)) {
			ch.moveTo = group
		}
	case 1, 2:
		if ch.moveTo != "" && w.try(patch, `{"moves": null, "group": %q}`, ch.moveTo) {
			ch.moveTo = ""
		}
	case 3:
		_, _ = leader.Reassign(w.Context(), []draft.Reassignment{{Channel: name, Site: store.Site, Store: store.Name, Ended: w.dice.IntN(3) == 0}}) // it may be refused
	case 4:
		_ = w.try("PATCH /v1/channels/match", `{"end": %s}`, w.in(2*time.Minute)) || w.dice.IntN(4) == 0 && w.try("DELETE /v1/channels/match", "")
	case 5:
		w.try("PATCH /v1/regions/"+oneOf(w.dice, w.regions...), `{"archive": {"retention": %q}}`, oneOf(w.dice, "20m", "2h", "720h"))
	case 6:
		w.try(patch, `{"holds": [{"from": %s, "until": %s}]}`, w.in(-15*time.Minute), w.in(0))
	case 7:
		w.retireIdle(store.Name)
	case 10:
		if w.dice.IntN(3) == 0 {
			w.replaceRegion(w.dice.IntN(len(w.regions)))
		} else {
			w.try("PATCH /v1/nodes/"+store.Name, `{"drain": %t}`, !store.Drain)
		}
	default:
		w.must(errors.Join(leader.ArchiveEnded(w.Context()), leader.TidyAssignments(w.Context())))
	}
}

// replaceRegion puts an empty region in another's place, whose archive is thrown away.
func (w *mediaWorld) replaceRegion(i int) {
	old, next := w.regions[i], fmt.Sprintf("region%dx", len(w.history))
	text := strings.ReplaceAll(w.admin().exportText(""), old, next)
	if w.admin().call("POST /v1/apply", w.application(text, "")).Code == 200 {
		w.history = append(w.history, "replace "+old+" by "+next)
		w.wipe(old)
		w.regions[i] = next
		w.claim(next)
	}
}

// retireIdle throws a store's disk away if `lockstep load` shows no channels on it.
func (w *mediaWorld) retireIdle(store string) {
	var answer Load
	w.must(json.Unmarshal(w.reader().expect(200, "GET /v1/load", "").Body.Bytes(), &answer))
	if slices.ContainsFunc(answer.Nodes, func(n NodeLoad) bool { return n.Name == store && n.Channels == 0 }) {
		w.wipe(store)
	}
}

// demandNoLoss fails if a step puts the stores' last copy of a span out of reach, and no archive has that for as long as it is wanted.
// Retentions of a day or more stand in for each other there. demandNoneDeleted follows the span from then on.
func (w *mediaWorld) demandNoLoss(step func()) {
	grids, before := map[string]reconcile.Grid{}, map[string]holdings.Slots{}
	for name, ch := range w.channels {
		g, stores, _ := w.planned(name)
		grids[name], before[name] = g, ch.at(stores)
	}
	step()
	for name, ch := range w.channels {
		_, stores, terms := w.planned(name)
		for _, wants := range terms.Duties {
			if wants.Left { // its archive has been thrown away
				continue
			}
			gone := before[name].Minus(ch.at(stores))
			for _, other := range terms.Duties {
				if len(gone) > 0 && other.Keeps >= min(wants.Keeps, 24*time.Hour) {
					gone = gone.Intersect(grids[name].Touching(wants.Wanted)).Minus(ch.copies[other.Region])
				}
			}
			if len(gone) > 0 {
				w.Fatalf("the stores have let go of %v of %s, which %s wants and no archive keeps as long, after %q", gone, name, wants.Region, w.history)
			}
		}
	}
}

// demandNoneDeleted fails if a region deletes a span that another wants and lacks.
func (w *mediaWorld) demandNoneDeleted(name, region string, deleted holdings.Slots) {
	g, _, terms := w.planned(name)
	for _, other := range terms.Duties {
		lacked := deleted.Intersect(g.Touching(other.Wanted)).Minus(w.channels[name].copies[other.Region])
		if !other.Left && len(lacked) > 0 {
			w.Fatalf("%s deletes %v of %s, which %s wants and lacks, after %q", region, lacked, name, other.Region, w.history)
		}
	}
}

func TestNothingThatTheGuardsPermitLosesASegment(t *testing.T) {
	var archived, tidied, replaced int
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := newMediaWorld(t, seed)
			for range 30 {
				w.demandNoLoss(w.pass)
				if w.dice.IntN(3) == 0 {
					w.harm()
				}
				for range 4 {
					w.demandNoLoss(w.operate)
				}
			}
			if w.plan().Channel("match").Stage != state.Active {
				archived++
			}
			if strings.Contains(fmt.Sprint(w.history), `"moves": null`) {
				tidied++
			}
			if strings.Contains(fmt.Sprint(w.history), "replace ") {
				replaced++
			}
		})
	}
	t.Logf("%d matches were archived or deleted, %d histories tidied a move away, and %d replaced a region", archived, tidied, replaced)
	if min(archived, tidied, replaced) < 10 {
		t.Error("the guards permit too little")
	}
}
