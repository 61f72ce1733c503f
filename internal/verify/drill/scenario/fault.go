package scenario

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"lockstep/internal/plan/config"
)

const (
	maxTimes = 10_000
	maxDelay = time.Minute
	// leastNotice is the 5 s by which a change to a channel must be ahead, and time for the call.
	leastNotice = 6 * time.Second
)

// Action is what a Fault does.
type Action string

// The actions. Those on input and on the source's clock have the names that the source gives them.
const (
	Kill         Action = "kill"
	Lose         Action = "lose"
	Stop         Action = "stop"
	Pause        Action = "pause"
	Starve       Action = "starve"
	Stall        Action = "stall"
	Spells       Action = "spells"
	Misconfigure Action = "misconfigure"

	EmptyDisk    Action = "empty-disk"
	OldDisk      Action = "old-disk"
	CorruptMedia Action = "corrupt-media"
	CorruptVotes Action = "corrupt-votes"
	FullDisk     Action = "full-disk"
	FailingDisk  Action = "failing-disk"
	SlowDisk     Action = "slow-disk"
	FailingReads Action = "failing-reads"

	CorruptArchive Action = "corrupt-archive"
	EmptyArchive   Action = "empty-archive"
	StallArchive   Action = "stall-archive"

	Cut      Action = "cut"
	Slow     Action = "slow"
	Lossy    Action = "lossy"
	Throttle Action = "throttle"

	Drop   Action = "drop"
	Black  Action = "black"
	Late   Action = "late"
	Double Action = "double"
	Wild   Action = "wild"
	Shift  Action = "shift"
	Jump   Action = "jump"
	Drift  Action = "drift"

	Create Action = "create"
	End    Action = "end"
	Drain  Action = "drain"

	SilenceKeys Action = "silence-keys"
)

// Subject is what an Action is done to.
type Subject int

// The subjects.
const (
	Nodes Subject = iota
	Paths
	Input
	Plan
	KeyServer
)

// usage is the keys that an Action needs and those that it may have, besides the timing.
type usage struct {
	subject      Subject
	needs, takes string
	roles        []string // that it can hit; nil for all
}

var (
	stores    = []string{"store"}
	packagers = []string{"packager"}
	withDisks = []string{"store", "packager"}

	usages = map[Action]usage{
		Kill:           {Nodes, "to", "role for mended", nil},
		Lose:           {Nodes, "to", "role mended", nil},
		Stop:           {Nodes, "to", "role for", nil},
		Pause:          {Nodes, "to for", "role mended", nil},
		Starve:         {Nodes, "to for", "cores share role enough", nil},
		Stall:          {Nodes, "to for", "role mended", nil},
		Spells:         {Nodes, "to for count cores", "role", nil},
		Misconfigure:   {Nodes, "to for by", "role channels", []string{"encoder", "store", "packager"}},
		EmptyDisk:      {Nodes, "to", "role for", withDisks},
		OldDisk:        {Nodes, "to by", "role for", withDisks},
		CorruptMedia:   {Nodes, "to blocks", "role", stores},
		CorruptVotes:   {Nodes, "to blocks", "role for", stores},
		FullDisk:       {Nodes, "to for", "role mended", stores},
		FailingDisk:    {Nodes, "to for", "role mended", withDisks},
		SlowDisk:       {Nodes, "to for by", "role mended", stores},
		FailingReads:   {Nodes, "to for", "role", stores},
		CorruptArchive: {Nodes, "to blocks channels", "role for", packagers},
		EmptyArchive:   {Nodes, "to", "role for", packagers},
		StallArchive:   {Nodes, "to for", "role", packagers},
		Cut:            {Paths, "to for", "from one_way", nil},
		Slow:           {Paths, "to for by", "from one_way", nil},
		Lossy:          {Paths, "to for loss", "from one_way", nil},
		Throttle:       {Paths, "to for", "mbit capacity from one_way", nil},
		Drop:           {Input, "for", "to channels kind", nil},
		Black:          {Input, "for", "to channels", nil},
		Late:           {Input, "for by", "to channels kind", nil},
		Double:         {Input, "for", "by to channels kind", nil},
		Wild:           {Input, "by", "for to channels kind", nil},
		Shift:          {Input, "for by", "to channels kind", nil},
		Jump:           {Input, "by", "channels", nil},
		Drift:          {Input, "ppm", "for channels", nil},
		Drain:          {Nodes, "to for", "role", []string{"encoder", "store", "packager"}},
		SilenceKeys:    {KeyServer, "for", "", nil},
		Create:         {Plan, "count for", "by fed", nil},
		End:            {Plan, "count for by", "", nil},
	}
)

// Subject returns what the action is done to.
func (a Action) Subject() Subject { return usages[a].subject }

// Fault is one entry of a scenario's list.
type Fault struct {
	At     time.Duration `yaml:"at"`
	Do     Action        `yaml:"do"`
	To     Names         `yaml:"to"`
	For    time.Duration `yaml:"for"`
	Every  time.Duration `yaml:"every"`
	Times  int           `yaml:"times"`
	Jitter time.Duration `yaml:"jitter"`

	Role     string        `yaml:"role"`
	From     Names         `yaml:"from"`
	OneWay   bool          `yaml:"one_way"`
	Channels Names         `yaml:"channels"`
	Kind     config.Kind   `yaml:"kind"`
	By       time.Duration `yaml:"by"`
	PPM      int64         `yaml:"ppm"`
	Loss     float64       `yaml:"loss"`
	Mbit     float64       `yaml:"mbit"`
	Capacity float64       `yaml:"capacity"` // in place of Mbit: times the published bitrate
	Cores    float64       `yaml:"cores"`
	Share    float64       `yaml:"share"`  // in place of Cores: of the time, for which it runs
	Enough   bool          `yaml:"enough"` // so many cores suffice, and so excuse nothing
	Mended   bool          `yaml:"mended"` // other nodes are to take over, so it excuses only its first moments
	Blocks   int           `yaml:"blocks"`
	Count    int           `yaml:"count"`
	Fed      bool          `yaml:"fed"` // the source feeds the created channels, and they are judged

	line int
}

func (f *Fault) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("line %d: faults: %w", f.line, err)
}

func (f *Fault) check(duration time.Duration) error {
	usage, ok := usages[f.Do]
	if !ok {
		return fmt.Errorf("do: %q is not one of %v", f.Do, slices.Sorted(maps.Keys(usages)))
	}
	given := map[string]bool{
		"to": f.To != nil, "for": f.For != 0, "role": f.Role != "", "from": f.From != nil, "one_way": f.OneWay, "channels": f.Channels != nil,
		"kind": f.Kind != "", "by": f.By != 0, "ppm": f.PPM != 0, "loss": f.Loss != 0, "mbit": f.Mbit != 0, "blocks": f.Blocks != 0,
		"capacity": f.Capacity != 0, "cores": f.Cores != 0, "enough": f.Enough, "count": f.Count != 0, "mended": f.Mended,
		"share": f.Share != 0, "fed": f.Fed,
	}
	needs, takes := strings.Fields(usage.needs), strings.Fields(usage.takes)
	for _, key := range slices.Sorted(maps.Keys(given)) {
		if needed := slices.Contains(needs, key); needed && !given[key] {
			return fmt.Errorf("%s needs %q", f.Do, key)
		} else if given[key] && !needed && !slices.Contains(takes, key) {
			return fmt.Errorf("%s has no use for %q; it needs %v and may have %v", f.Do, key, needs, takes)
		}
	}
	switch {
	case min(f.At, f.For, f.Every, f.Jitter) < 0 || max(f.At, f.For, f.Every, f.Jitter) > maxDuration:
		return errors.New("at, for, every and jitter are from 0s to 720h")
	case f.At+f.Jitter+f.For > duration:
		return fmt.Errorf("it must be over by the end of the drill, at %v", duration)
	case f.Times < 0 || f.Times > maxTimes || f.Times > 1 && f.Every == 0:
		return fmt.Errorf("times needs every, and is at most %d", maxTimes)
	case f.Every > 0 && f.Times == 0 && (duration-f.At)/f.Every > maxTimes:
		return fmt.Errorf("it would happen more than %d times", maxTimes)
	case f.By < 0 && !slices.Contains([]Action{Jump, Wild, Shift}, f.Do):
		return errors.New("by cannot be negative")
	case f.Do == OldDisk && f.By > f.At:
		return errors.New("by goes back to before the drill starts")
	case f.Do == Throttle && (f.Mbit > 0) == (f.Capacity > 0):
		return errors.New("throttle needs either mbit or capacity, above 0")
	case f.Count < 0 || f.Count > maxTimes:
		return fmt.Errorf("count is from 1 to %d", maxTimes)
	case !(f.Cores >= 0 && f.Share >= 0 && f.Share < 1):
		return errors.New("cores is above 0, and share is between 0 and 1")
	case f.Do == Starve && (f.Cores > 0) == (f.Share > 0):
		return errors.New("starve needs either cores or share")
	case f.HasEvents() && (f.By < leastNotice || f.By > maxDuration):
		return fmt.Errorf("by is from %v to 720h, so that every node hears of the change in time", leastNotice)
	case (f.Do == Slow || f.Do == SlowDisk) && f.By > maxDelay:
		return fmt.Errorf("by is at most %v", maxDelay)
	case !(f.Loss >= 0 && f.Loss <= 0.5) || !(f.Mbit >= 0) || f.Blocks < 0 || f.Blocks > maxTimes:
		return fmt.Errorf("loss is from 0 to 0.5, mbit is above 0, and blocks is from 1 to %d", maxTimes)
	case f.Kind != "" && f.Kind != config.Video && f.Kind != config.Audio && f.Kind != config.Text:
		return errors.New("kind is video, audio or text")
	}
	return nil
}
