// Command raft races Lockstep's leaderless voting against a decision log on etcd's Raft library.
// README.md says what the two share and what is left out.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"golang.org/x/sync/errgroup"

	"lockstep/internal/operator/local"
	"lockstep/internal/outcome"
)

type raceCmd struct {
	Contenders []contender   `arg:"" sep:"none" help:"KIND[,LEADER,TIMEOUT],VICTIM, such as vote,A or heir,B,100ms,A. All run at once, their slots out of phase."`
	Channels   int           `default:"400"`
	Steady     time.Duration `default:"60s" help:"How long to run before the site loss."`
	Outage     time.Duration `default:"60s" help:"How long the site stays dead."`
	Phase      time.Duration `default:"105ms" help:"When the site is killed, after a slot's end. Negative for a random moment."`
	Loss       float64       `help:"Share of packets lost between sites."`
	Dropouts   bool          `default:"true" negatable:"" help:"The reference load's drop-outs of input."`
	Seed       uint64        `help:"Fresh if 0."`
}

func main() {
	var cli struct {
		Race raceCmd `cmd:"" default:"withargs" help:"Run each contender through the loss of a site."`
		Site siteCmd `cmd:"" hidden:""`
	}
	parsed := kong.Parse(&cli)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	parsed.BindTo(ctx, (*context.Context)(nil))
	parsed.FatalIfErrorf(parsed.Run())
}

func (c *raceCmd) Run(ctx context.Context) error {
	if len(c.Contenders) > local.Ports/outcome.Sites {
		return errors.New("too many contenders")
	}
	if c.Seed == 0 {
		c.Seed = uint64(rand.Uint32())
	}
	port, reservation, err := local.ReservePorts()
	if err != nil {
		return err
	}
	defer reservation.Close()

	results := make([]string, len(c.Contenders))
	lanes, ctx := errgroup.WithContext(ctx)
	for i, who := range c.Contenders {
		l := &lane{race: c, who: who, port: port + i*outcome.Sites, shift: slotLength * time.Duration(i) / time.Duration(len(results))}
		lanes.Go(func() (err error) {
			results[i], err = l.run(ctx)
			return err
		})
	}
	if err := lanes.Wait(); err != nil {
		return err
	}
	fmt.Printf("seed %d\n%s\n%s\n", c.Seed, heading, strings.Join(results, "\n"))
	return nil
}

// The kinds of contender.
const (
	voting = "vote" // the product's store core
	stock  = "raft" // the library's own randomised timers, with pre-vote and quorum checks
	heir   = "heir" // the follower nearest the leader campaigns alone, with no pre-vote
)

// contender is one way to decide slots, and the site that it loses.
type contender struct {
	text           string
	kind           string
	leader, victim outcome.Site
	timeout        time.Duration
}

func (c *contender) UnmarshalText(text []byte) (err error) {
	site := func(letter string) outcome.Site {
		i := slices.Index([]string{"A", "B", "C"}, letter)
		if i < 0 {
			err = fmt.Errorf("%q is not site A, B or C", letter)
		}
		return outcome.Site(i)
	}
	parts := strings.Split(string(text), ",")
	*c = contender{text: string(text), kind: parts[0]}
	switch {
	case c.kind == voting && len(parts) == 2:
	case (c.kind == stock || c.kind == heir) && len(parts) == 4:
		if c.timeout, err = time.ParseDuration(parts[2]); err == nil && c.timeout < 4*raftTick {
			err = fmt.Errorf("the timeout must be %s or more", 4*raftTick)
		}
		c.leader = site(parts[1])
	default:
		return fmt.Errorf("%q is not a contender", text)
	}
	c.victim = site(parts[len(parts)-1])
	return err
}
