package recovery

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/control/api"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/takedown"
	"lockstep/internal/media/timeline"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/config"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

const (
	// electionWithin is how long members that have just been started get to choose a leader.
	electionWithin = 6 * time.Second
	statusWithin   = 2 * time.Second
	quorumWithin   = 30 * time.Second
	imageWithin    = time.Minute
	rebuildWithin  = 5 * time.Minute
)

// Control is what the control log's members have said.
type Control struct {
	HasQuorum bool
	InReach   []config.Store // the members that answered

	cluster *config.Cluster
	creds   *pki.Credentials
}

// AskControl finds out whether the control log has a quorum and a plan.
func AskControl(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials) Control {
	for began := time.Now(); ; time.Sleep(electionWithin / 20) {
		c := Control{cluster: cluster, creds: creds}
		withLog, upgrading := 0, 0
		var closed []config.Store  // which can rebuild nothing
		var inTouch []config.Store // with a quorum, by their own word
		for _, site := range cluster.Sites {
			var status controlnode.Status
			err := c.call(ctx, site.Member(), statusWithin, http.MethodGet, controlnode.StatusPath, nil, &status)
			if err != nil || status.Member == nil {
				continue
			}
			if status.AwaitsImport {
				upgrading++
			}
			if status.Quorum {
				inTouch = append(inTouch, site.Member())
			}
			if status.Member.Closed {
				closed = append(closed, site.Member())
			} else {
				c.InReach = append(c.InReach, site.Member())
			}
			if status.Member.ID != "" || status.Member.Closed {
				withLog++
			}
		}
		c.InReach = append(c.InReach, closed...)
		// A cluster that is being upgraded has had no log to lose, and two sites can still import its plan.
		c.HasQuorum = upgrading >= 2 && !c.hasHadLog(ctx) || len(inTouch) >= 2 || len(inTouch) == 1 && c.canCommit(ctx, inTouch[0])
		if c.HasQuorum || withLog < 2 || ctx.Err() != nil || time.Since(began) > electionWithin {
			return c
		}
	}
}

// AwaitQuorum reports whether a log that has been rebuilt comes to work.
func AwaitQuorum(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials) bool {
	ctx, cancel := context.WithTimeout(ctx, quorumWithin)
	defer cancel()
	for !AskControl(ctx, cluster, creds).HasQuorum {
		if !timeline.Sleep(ctx, electionWithin/20) {
			return false
		}
	}
	return true
}

// hasHadLog tells stores that were restored from before an upgrade from those that are being upgraded.
func (c Control) hasHadLog(ctx context.Context) bool {
	var followed atomic.Bool
	var asking sync.WaitGroup
	for _, node := range c.cluster.Nodes() {
		if node.Role != "store" && node.Role != "packager" {
			continue
		}
		asking.Go(func() {
			var status controlnode.Status
			err := c.call(ctx, config.Store{Name: node.Name, Address: node.Address}, statusWithin, http.MethodGet, controlnode.StatusPath, nil, &status)
			if err == nil && status.Share.Position.Revision > 0 {
				followed.Store(true)
			}
		})
	}
	asking.Wait()
	if followed.Load() {
		return true
	}
	images, _, _ := c.Images(ctx) // an archive that cannot be read shows nothing
	return len(images) > 0
}

// HandIn has a log that works compare an image with its own history; see controlnode.OtherImage.
func (c Control) HandIn(ctx context.Context, other controlnode.OtherImage) (relation chain.Relation, err error) {
	body, err := json.Marshal(other)
	if err != nil {
		return relation, err
	}
	for _, member := range c.InReach {
		err = c.call(ctx, member, imageWithin, http.MethodPost, controlnode.ForksPath, body, &relation)
		if err == nil {
			break
		}
	}
	return relation, err
}

// canCommit has a member pass a barrier, as any read of the API does. One that has just lost both others takes a moment to notice.
func (c Control) canCommit(ctx context.Context, member config.Store) bool {
	return c.call(ctx, member, electionWithin, http.MethodGet, api.Path+"catalog", nil, &struct{}{}) == nil
}

// CanRebuild reports whether enough members' stores run, though their disks may be empty.
func (c Control) CanRebuild() bool { return len(c.InReach) >= 2 }

// Images returns the archives' copies of the log's state. unread names the regions whose archive may have one all the same.
func (c Control) Images(ctx context.Context) (images map[string][]byte, unread []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, imageWithin*time.Duration(len(c.cluster.Regions)))
	defer cancel()
	return controlnode.ArchivedImages(ctx, c.creds.ClusterID(), c.cluster.Regions, func(region config.Region) (blob.Reader, error) { return c.reach(ctx, region) })
}

// Marks returns the takedowns that the archives have marked, which an image may be too old for, and the removed channels that
// 01d3ce3 noted there. It passes over the regions in unread.
func (c Control) Marks(ctx context.Context, unread []string) (takedowns config.Takedowns, removals []config.Removal, err error) {
	ctx, cancel := context.WithTimeout(ctx, imageWithin)
	defer cancel()
	for _, region := range c.cluster.Regions {
		if slices.Contains(unread, region.Name) {
			continue
		}
		archive, err := c.reach(ctx, region)
		var marked config.Takedowns
		if err == nil {
			marked, err = ownership.Takedowns(ctx, archive)
		}
		var removed []config.Removal
		if err == nil {
			removed, err = ownership.ReadRemoved(ctx, archive)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("the archive of %s: %w", region.Name, err)
		}
		takedowns, removals = takedowns.With(marked...), config.JoinRemovals(c.cluster, time.Now(), removals, removed)
	}
	return takedowns, removals, nil
}

// reach returns a region's archive through one of its packagers, or else from this host.
func (c Control) reach(ctx context.Context, region config.Region) (blob.Reader, error) {
	var last error
	for _, p := range region.Packagers {
		archive := blob.Remote{Client: c.creds.Client(p.Name), URL: "https://" + p.Address}
		asking, cancel := context.WithTimeout(ctx, statusWithin)
		_, err := archive.List(asking, controlnode.ImagesDir, "", 1)
		cancel()
		if err == nil {
			return archive, nil
		}
		last = fmt.Errorf("at %s: %w", p.Name, err)
	}
	archive, err := controlnode.OpenArchive(ctx, region.Archive)
	if err != nil {
		return nil, fmt.Errorf("%w; from this host: %w", last, err)
	}
	return archive, nil
}

// Takedowns returns those that any store or packager of the first group obeys. Before an upgrade's import they are in no share.
func (c Control) Takedowns(ctx context.Context) (all config.Takedowns) {
	var mu sync.Mutex
	var asking sync.WaitGroup
	ask := func(name, address string) {
		asking.Go(func() {
			theirs, _ := takedown.Ask(ctx, c.creds.Client(name), address) // a recovery names the nodes that are silent
			mu.Lock()
			defer mu.Unlock()
			all = all.With(theirs...)
		})
	}
	group := c.cluster.Groups()[0]
	for _, s := range group.AllStores() {
		ask(s.Name, s.Address)
	}
	for _, p := range group.Packagers {
		ask(p.Name, p.Address)
	}
	asking.Wait()
	return all
}

// Rebuild gives the order to one member only, since two would each begin a generation.
// It returns raftlog.ErrHasQuorum if the log has regained its quorum meanwhile.
func (c Control) Rebuild(ctx context.Context, order controlnode.Recovery) (done controlnode.Recovered, err error) {
	order.Members = controlnode.MembersOf(c.cluster)
	order.Images, err = raftlog.NewestImage(c.creds.ClusterID(), order.Images)
	if err != nil {
		return done, err
	}
	body, err := json.Marshal(order)
	if err != nil {
		return done, err
	}
	err = c.call(ctx, c.InReach[0], rebuildWithin, http.MethodPost, controlnode.RecoverPath, body, &done)
	if err != nil && strings.Contains(err.Error(), raftlog.ErrHasQuorum.Error()) {
		return done, raftlog.ErrHasQuorum
	}
	if err != nil {
		return done, fmt.Errorf("%s: %w", c.InReach[0].Name, err)
	}
	return done, nil
}

func (c Control) call(ctx context.Context, node config.Store, within time.Duration, method, path string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return mtls.Call(ctx, c.creds.Client(node.Name), method, "https://"+node.Address+path, body, answer)
}

// AwaitNodes gives the stores and packagers some time to follow the rebuilt log's generation. A store recovers only the channels that it
// knows, and one that has been restored runs on an old plan until then.
func AwaitNodes(ctx context.Context, cluster *config.Cluster, creds *pki.Credentials, generation uint64) {
	ctx, cancel := context.WithTimeout(ctx, linkWithin)
	defer cancel()
	var waiting sync.WaitGroup
	for _, node := range cluster.Nodes() {
		if node.Role != "store" && node.Role != "packager" {
			continue
		}
		runs := func() bool {
			var status struct {
				File config.Standing `json:"file"`
			}
			err := mtls.Call(ctx, creds.Client(node.Name), http.MethodGet, "https://"+node.Address+"/status", nil, &status)
			return err == nil && status.File.Number/config.EditionsPerGeneration+1 >= generation
		}
		waiting.Go(func() {
			for !runs() && ctx.Err() == nil {
				time.Sleep(linkWithin / 50)
			}
		})
	}
	waiting.Wait()
}
