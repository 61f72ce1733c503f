package havoc

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// calm follows each episode. It is longer than promise 5's bound, so that a slow recovery shows as late.
const calm = 10 * time.Second

// episodes take the three sites in a drawn order.
var episodes = map[string]func(s *stage, a, b, c string){
	"calm":               func(*stage, string, string, string) {},
	"two-left":           twoLeft,
	"supplier-killed":    supplierFails((*stage).kill),
	"supplier-paused":    supplierFails((*stage).pause),
	"supplier-emptied":   supplierEmptied,
	"dead-encoder":       deadEncoder,
	"rot-then-loss":      rotThenLoss,
	"one-kind":           oneKind,
	"long-pause":         longPause(16),
	"thin-link":          longPause(6),
	"quick-turns":        quickTurns,
	"upgrade":            upgrade,
	"sick-link":          sickLink,
	"starved":            starved,
	"reserve":            reserve,
	"last-copy":          lastCopy,
	"starved-encoders":   starvedEncoders,
	"moves":              handOver(changeGroups, restarts),
	"moves-lost-disks":   handOver(changeGroups, lostDisks),
	"retire":             handOver(retireStores, restarts),
	"retire-lost-disks":  handOver(retireStores, lostDisks),
	"homes":              homes,
	"lose-store":         loseStore,
	"lose-encoder":       loseEncoder,
	"lose-packager":      losePackager,
	"long-absence":       longAbsence,
	"drain":              drain,
	"uploads-reset":      uploadsReset,
	"uploads-held":       uploadsHeld,
	"uploads-unanswered": uploadsUnanswered,
	"uploads-cut":        uploadsCut,
	"power-site":         powerSite,
	"power-all":          powerAll,
	"disk-full":          oneBadDisk((*stage).fullDisk),
	"disk-dead":          oneBadDisk((*stage).deadDisk),
	"disk-slow":          oneBadDisk(slowSyncs),
	"disk-syncs":         oneBadDisk(failingSyncs),
	"disk-reads":         oneBadDisk(failingReads),
	"disks-full":         twoFullDisks,
	"feed-loss":          feedLoss,
	"feed-black":         feedBlack,
	"failover":           failover,
	"failover-two-sites": failoverTwoSites,
	"reconnect":          reconnect,
	"gateway-killed":     gatewayFails((*stage).kill),
	"gateway-paused":     gatewayFails((*stage).pause),
	"gateway-cut-off":    gatewayCutOff,
	"sender-stays":       senderStays,
	"kill-site": func(s *stage, a, b, _ string) {
		s.after(0, s.kill(s.between(9, 16)), s.at(a)...)
		s.dropAfter(s.between(0, 6), time.Second, b)
	},
	"pause-site": func(s *stage, a, b, _ string) {
		s.after(0, s.pause(s.between(8, 14)), s.at(a)...)
		s.dropAfter(s.between(0, 6), time.Second, b)
	},
	"two-sites": func(s *stage, a, b, _ string) {
		s.after(0, s.kill(s.between(24, 30)), s.at(a)...)
		s.after(s.between(0, 3), s.kill(s.between(22, 36)), s.at(b)...)
	},
	"pause-two-stores": func(s *stage, a, b, c string) {
		s.after(0, s.pause(s.between(5, 10)), s.at(a, layout.Store)...)
		s.after(s.between(0, 3), s.pause(s.between(5, 10)), s.at(b, layout.Store)...)
		s.dropAfter(s.between(0, 4), time.Second, c)
	},
	"everything": func(s *stage, a, b, _ string) {
		s.dropAfter(0, 2*time.Second, a, b)
		moment := s.between(2, 4)
		for _, p := range s.processes {
			s.after(moment, s.kill(s.between(2, 5)), p)
		}
	},
	"all-stores": func(s *stage, a, b, c string) {
		length := s.between(8, 26)
		for _, site := range []string{a, b, c} {
			s.after(0, s.kill(length+s.between(0, 1)), s.at(site, layout.Store)...)
		}
		s.dropAfter(length-s.between(1, 7), time.Second, a, b, c)
		s.dropAfter(length-s.between(1, 7), time.Second, a, b)
	},
	"empty-disk": func(s *stage, a, b, _ string) {
		s.dropAfter(0, 2*time.Second, b)
		s.after(s.between(2, 4), s.emptyDisk(s.between(0, 2)), s.at(a, layout.Store)...)
		s.after(s.between(3, 10), s.kill(s.between(2, 9)), s.at(b)...)
	},
	"old-disk": func(s *stage, a, b, _ string) {
		s.after(0, s.oldDisk(s.between(4, 8)), s.at(a, layout.Store)...)
		s.after(s.between(3, 9), s.pause(s.between(2, 6)), s.at(b, layout.Store)...)
	},
	"corrupt": func(s *stage, a, _, _ string) {
		s.after(0, s.corrupt(0), s.at(a, layout.Store)...)
		s.after(s.between(0, 2), s.emptyDisk(time.Second), s.at(shuffled(s.random, s.Cluster.Regions)[0])...)
	},
	"rejoin": func(s *stage, a, b, c string) {
		s.after(0, s.kill(time.Second), s.at(a, layout.Encoder)...)
		s.dropAfter(2*time.Second, 6*time.Second, b, c)
	},
	"lone-copy": func(s *stage, a, b, c string) {
		s.dropAfter(0, 6*time.Second, b, c)
		s.after(s.between(3, 5), s.kill(s.between(0, 5)), s.at(a, layout.Store)...)
	},
	"crash-loop": func(s *stage, a, b, c string) {
		s.again(14*time.Second, s.between(0.3, 1.2), s.kill(s.between(0, 0.5)), s.at(a, layout.Store)...)
		s.dropAfter(time.Second, 3*time.Second, b, c)
		s.dropAfter(time.Second, 3*time.Second, a, b, c)
	},
	"stutter": func(s *stage, a, b, c string) {
		s.again(14*time.Second, s.between(0.01, 0.05), s.pause(s.between(0.5, 1.5)), s.at(a)...)
		s.dropAfter(time.Second, 3*time.Second, b, c)
		s.dropAfter(time.Second, 3*time.Second, a, b, c)
	},
	"unfed": func(s *stage, a, b, c string) {
		s.after(0, s.kill(s.between(10, 12)), s.at(a)...)
		s.after(s.between(0, 2), s.pause(s.between(6, 10)), s.at(b, layout.Encoder)...)
		s.dropAfter(s.between(2, 5), time.Second, c)
	},
	"source": func(s *stage, a, _, _ string) {
		s.after(0, s.pause(s.between(3, 9)), s.at("", layout.Source)...)
		s.after(s.between(0, 6), s.kill(s.between(2, 8)), s.at(a)...)
	},
	"silent-then-lost": func(s *stage, a, _, _ string) { // the site dies while the stores wait for silent encoders
		s.after(0, s.pause(8*time.Second), s.at("", layout.Source)...)
		s.after(3100*time.Millisecond, s.kill(4400*time.Millisecond), s.at(a)...)
	},
	"archives": func(s *stage, _, _, _ string) {
		regions := shuffled(s.random, s.Cluster.Regions)
		s.group.Go(func() error { return s.loseArchive(regions[0]) })
		s.after(0, s.emptyDisk(time.Second), s.at(regions[1])...)
	},
	"one-archive": func(s *stage, a, _, _ string) { // stores may free nothing, so a small disk fills
		for _, region := range shuffled(s.random, s.Cluster.Regions)[1:] {
			s.after(0, s.kill(s.between(140, 150)), s.at(region)...)
		}
		s.after(s.between(110, 120), s.kill(s.between(9, 12)), s.at(a)...)
		s.rest(190 * time.Second)
	},
	"long-gap": func(s *stage, a, b, c string) { // longer than the live window, and ends within a slot
		s.dropOn(s.someChannels(s.random, len(s.Cluster.Channels)), "", s.inSlot(0, 0.2, 0.6), 24*time.Second, a, b, c)
		s.rest(26 * time.Second)
	},
	"two-disks": func(s *stage, a, b, _ string) {
		s.loseAndRecover(slices.Concat(s.at(a, layout.Store), s.at(b, layout.Store)))
	},
	"all-disks": func(s *stage, a, b, c string) {
		s.loseAndRecover(slices.Concat(s.at(a, layout.Store), s.at(b, layout.Store), s.at(c, layout.Store)))
	},
	"split": func(s *stage, a, b, c string) {
		regions := shuffled(s.random, s.Cluster.Regions)
		s.cutAfter(0, s.between(9, 14), false, []string{a, regions[0]}, append(regions[1:], b, c))
		s.dropAfter(s.between(0, 5), time.Second, b, c)
		s.dropAfter(s.between(0, 5), time.Second, b)
	},
	"islands": func(s *stage, a, b, c string) {
		length := s.between(8, 14)
		s.cutAfter(0, length, false, []string{a}, []string{b})
		s.cutAfter(0, length+s.between(0.3, 0.8), false, []string{c}, []string{a, b})
		s.dropAfter(s.between(0, 2), time.Second, a, b)
	},
	"cut-pair": func(s *stage, a, b, c string) {
		s.cutAfter(0, s.between(10, 14), s.random.IntN(2) == 0, []string{a}, []string{b})
		s.dropAfter(s.between(0, 5), time.Second, b, c)
		s.dropAfter(s.between(0, 5), time.Second, a, c)
	},
	"one-way": func(s *stage, a, b, c string) {
		sides := shuffled(s.random, [][]string{{a}, {b, c}})
		s.cutAfter(0, s.between(10, 14), true, sides[0], sides[1])
		s.dropAfter(s.between(0, 5), time.Second, b, c)
		s.dropAfter(s.between(0, 5), time.Second, b)
	},
	"far-region": func(s *stage, a, b, c string) {
		s.cutAfter(0, s.between(12, 16), false, shuffled(s.random, s.Cluster.Regions)[:2], []string{a, b})
		s.after(s.between(0, 5), s.kill(s.between(5, 10)), s.at(a)...)
		s.dropAfter(s.between(0, 5), 3*time.Second, c)
	},
	"churn": func(s *stage, _, _, _ string) {
		for range 10 {
			places := shuffled(s.random, slices.Concat(s.Cluster.Sites, s.Cluster.Regions))
			s.cutAfter(s.between(0, 10), s.between(0.2, 4), s.random.IntN(2) == 0, places[:2], places[2:5])
		}
	},
	"flap": func(s *stage, a, b, c string) {
		for range 8 {
			stores := s.at(shuffled(s.random, []string{a, b, c})[0], layout.Store)
			s.after(s.between(0, 10), s.kill(s.between(0, 1)), shuffled(s.random, stores)[0])
		}
	},
}

// Episodes names those that the cluster should survive with no loss and no operator. On thin-link no cluster can move
// the backlog within three segments, so start= manifests are late.
func Episodes() []string {
	onRequest := []string{"two-disks", "all-disks", "thin-link", "upgrade", "moves", "moves-lost-disks", "retire", "retire-lost-disks", "homes", "one-archive"}
	onRequest = slices.Concat(onRequest, mendingEpisodes, uploadEpisodes, diskEpisodes, feedEpisodes, pushEpisodes)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(episodes)), func(name string) bool { return slices.Contains(onRequest, name) })
}

// allows fails if an episode needs something that the plan lacks.
func (p Plan) allows(names []string) error {
	for _, need := range []struct {
		episodes []string
		met      bool
		flag     string
	}{{mendingEpisodes, p.Groups > 1 || p.SharedHosts, "--groups or --shared-hosts"}, {uploadEpisodes, p.RelayUploads && !p.Direct, "--relay-uploads"}, {diskEpisodes, p.Disks, "--disks"}, {feedEpisodes, p.Feed, "--feed"}, {pushEpisodes, p.Push, "--push"}} {
		for _, name := range names {
			if !need.met && slices.Contains(need.episodes, name) {
				return fmt.Errorf("the episode %s needs %s", name, need.flag)
			}
		}
	}
	return nil
}

func (s *stage) between(low, high float64) time.Duration {
	return time.Duration((low + s.random.Float64()*(high-low)) * float64(time.Second))
}

// at lists a place's processes, of any role or of those given.
func (s *stage) at(place string, roles ...string) []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool {
		return p.lost.Load() || p.Place != place || len(roles) > 0 && !slices.Contains(roles, p.Role)
	})
}

// Play runs the named episodes in an order that the seed draws. Drop-outs go on throughout, and in each episode a
// region is also killed or paused.
func (c *Cluster) Play(ctx context.Context, names []string, cluster *layout.Cluster, note func(record.Fault)) (err error) {
	if err := c.allows(names); err != nil {
		return err
	}
	dropper := Dropper{Binary: c.Binary, Config: c.Config, Cluster: cluster, Note: note, Cues: c.Cues}
	ctx, stop := context.WithCancel(ctx)
	var background errgroup.Group
	background.Go(func() error { return dropper.Run(ctx, c.Seed) })
	if c.Push {
		background.Go(func() error { return c.venue.run(ctx, note) })
	}
	defer func() {
		stop()
		err = errors.Join(err, background.Wait())
	}()
	random := rand.New(rand.NewPCG(c.Seed, 2))
	wait(ctx, calm/2)
	for _, name := range shuffled(random, names) {
		episode, ok := episodes[name]
		if !ok {
			return fmt.Errorf("no episode %q among %v", name, Episodes())
		}
		s := &stage{Dropper: dropper, ctx: ctx, processes: c.Processes, relays: c.relays, disks: c.disks, feed: c.feed, venue: c.venue, next: c.Next, random: random, large: c.Large, byteRate: c.byteRate(), began: time.Now()}
		sites, region := shuffled(random, cluster.Sites), shuffled(random, cluster.Regions)[0]
		slog.Info("episode", "name", name, "sites", sites, "region", region)
		episode(s, sites[0], sites[1], sites[2])
		s.after(s.between(0, 5), shuffled(random, []fault{s.kill(s.between(0, 4)), s.pause(s.between(1, 5))})[0], s.at(region)...)
		if err := s.group.Wait(); err != nil {
			return err
		}
		wait(ctx, calm)
	}
	return ctx.Err()
}
