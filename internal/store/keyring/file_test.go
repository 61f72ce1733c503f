package keyring

import (
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	"lockstep/internal/media/timeline"
	"lockstep/internal/plan/config"
	"lockstep/internal/protect/keysource"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
	"lockstep/internal/protocol/wire"
	"lockstep/internal/store/policy"
)

// periodSlots is the length of a fileRig's periods.
const periodSlots = 5

// fileRig is a rig whose keys come from a CPIX file.
type fileRig struct {
	rig
	t       *testing.T
	path    string
	key     *wrapping.Key
	sources *keysource.Sources
}

func newFileRig(t *testing.T, rotate time.Duration) fileRig {
	r := fileRig{newRig(t), t, filepath.Join(t.TempDir(), "keys.xml"), wrapping.New([32]byte{1}), new(keysource.Sources)}
	r.Cfg.Protect, r.ch.host.WrappingID = config.Protection{Keys: "file", Rotate: rotate}, r.key.ID()
	r.ch.Hear(r.B, &wire.Keys{WrappingID: r.key.ID()})
	return r
}

func idIn(period timeline.Slot, class presentation.Class) uuid.UUID {
	return uuid.UUID{byte(period), byte(class), 1}
}

// write gives the file so many periods, which have only a start, and in each a key for some classes.
func (r fileRig) write(count timeline.Slot, classes ...presentation.Class) {
	var keys, periods, rules strings.Builder
	for p := range count {
		fmt.Fprintf(&periods, `<ContentKeyPeriod id="p%d" start="%s"/>`, p, r.Cfg.Start(first+p*periodSlots).Format(time.RFC3339))
		for _, class := range classes {
			id := idIn(p, class)
			fmt.Fprintf(&keys, `<ContentKey kid="%s"><Data><Secret><PlainValue>%s</PlainValue></Secret></Data></ContentKey>`, id, base64.StdEncoding.EncodeToString(id[:]))
			fmt.Fprintf(&rules, `<ContentKeyUsageRule kid="%s" intendedTrackType="%s"><KeyPeriodFilter periodId="p%d"/></ContentKeyUsageRule>`, id, class, p)
		}
	}
	text := fmt.Appendf(nil, "<CPIX><ContentKeyList>%s</ContentKeyList><ContentKeyPeriodList>%s</ContentKeyPeriodList>"+
		"<ContentKeyUsageRuleList>%s</ContentKeyUsageRuleList></CPIX>", &keys, &periods, &rules)
	if err := os.WriteFile(r.path, text, 0o600); err != nil {
		r.t.Fatal(err)
	}
}

// runTo checks, all the way to a slot, that some classes have the key of the period.
func (r fileRig) runTo(end timeline.Slot, classes ...presentation.Class) {
	r.t.Helper()
	cluster := &config.Cluster{KeyServers: map[string]config.KeyServer{"file": {CPIX: r.path, Systems: []config.DRM{config.ClearKey}}}}
	for ; r.Slot() < end; r.Run(policy.Chores) {
		for _, class := range classes {
			if set := r.ch.At(r.Slot()); set == nil || set.Of(class).ID != idIn((r.Slot()-first)/periodSlots, class) {
				r.t.Fatalf("slot %d has not its period's %s key in %+v; the store says %+v", r.Slot(), class, set, r.ch.Status())
			}
		}
		r.ch.Tend()
		for _, request := range r.ch.host.TakeRequests() {
			set, err := r.sources.Fetch(r.t.Context(), cluster, request, r.key)
			if request.TimesOnly {
				r.ch.Timed(request.From, set)
			} else {
				r.ch.Fetched(request.From, set, err)
			}
		}
	}
}

func TestPeriodsThatAreAddedToAFileAreFollowed(t *testing.T) {
	r := newFileRig(t, 0)
	r.write(2, presentation.SD)
	r.runTo(first + 6)
	published := r.ch.At(r.Slot())
	r.ch.Take(published, true)
	r.write(9, presentation.SD)
	r.runTo(first+9, presentation.SD)
	r.ch.Take(published, true)
	if until := r.ch.At(r.Slot()).Until; until != first+10 {
		t.Errorf("the period on air lasts until %d", until)
	}
	r.runTo(first + 12)
	r.runTo(first+45, presentation.SD)
}

func TestAClassThatAFileLacksHoldsUpNoOther(t *testing.T) {
	for _, rotate := range []time.Duration{0, 10 * time.Second} {
		for _, added := range []timeline.Slot{0, first + 10, first + 12} {
			t.Run(fmt.Sprint(rotate, " from ", added), func(t *testing.T) {
				r := newFileRig(t, rotate)
				r.planTracks(added, 1080)
				r.write(20, presentation.SD)
				r.runTo(first + 5)
				r.runTo(first+31, presentation.SD)
				if status := r.ch.Status(); !status.Withheld || status.Extended || !strings.Contains(status.Failure, "its HD key") {
					t.Errorf("the store says %+v", status)
				}
				r.write(20, presentation.SD, presentation.HD)
				r.runTo(first+34, presentation.SD)
				r.runTo(first+60, presentation.SD, presentation.HD)
				if status := r.ch.Status(); status != (Status{}) {
					t.Errorf("with the file mended, the store says %+v", status)
				}
			})
		}
	}
}

func TestAClassThatAFileLosesStaysOnAir(t *testing.T) {
	r := newFileRig(t, 0)
	r.planTracks(0, 1080)
	r.write(20, presentation.SD, presentation.HD)
	r.runTo(first + 10)
	r.write(20, presentation.SD)
	r.runTo(first + 60)
	if status := r.ch.Status(); status.Withheld || !status.Extended || !strings.Contains(status.Failure, "its HD key") {
		t.Errorf("the store says %+v", status)
	}
}
