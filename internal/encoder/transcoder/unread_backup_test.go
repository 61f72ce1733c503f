package transcoder_test

import (
	"slices"
	"testing"

	"lockstep/internal/outcome"
	"lockstep/internal/protocol/anchor"
)

// Every store is down from slot 4 to slot 20, and the encoders restart in slot 6. They keep both inputs unread.
func TestEncodersThatRestartWhileStoresAreDownMakeTheBackupsSlots(t *testing.T) {
	t.Parallel()
	const restartAt, returnAt, end = 6 * perSlot, 20*perSlot + 5, 28 * perSlot
	for name, c := range map[string]struct {
		away      [][2]int // the frames that the primary does not send
		primarys  []int    // slots that it has whole
		noRestart bool
	}{
		"the primary lives":               {primarys: []int{8, 12, 19, 20, 26}},
		"it dies":                         {away: [][2]int{{10*perSlot + 5, end}}, primarys: []int{8, 9}},
		"it dies, with no restart":        {away: [][2]int{{10*perSlot + 5, end}}, primarys: []int{8, 9}, noRestart: true},
		"it dies just before the return":  {away: [][2]int{{returnAt - 30, end}}, primarys: []int{8, 18}},
		"it died before the restart":      {away: [][2]int{{5 * perSlot, end}}},
		"it comes back before the stores": {away: [][2]int{{5 * perSlot, 15*perSlot + 9}}, primarys: []int{17, 19, 26}},
		"it comes back with the stores":   {away: [][2]int{{5 * perSlot, returnAt + 4}}, primarys: []int{26}},
		"it drops out three times":        {away: [][2]int{{8*perSlot + 9, 10 * perSlot}, {13 * perSlot, 13*perSlot + 9}, {16*perSlot + 30, 18 * perSlot}}, primarys: []int{11, 15, 19, 26}},
	} {
		t.Run(name, func(t *testing.T) {
			all, a, b := newSites(t, withBackup), newPlayout(anchor.Primary), newPlayout(anchor.Backup)
			for all.frame < end {
				for i := range all.at {
					switch {
					case all.frame == 4*perSlot:
						all.down[i] = true
					case all.frame == restartAt && !c.noRestart:
						all.restart(i)
					case all.frame == returnAt:
						all.restartStore(i)
						all.down[i] = false
					}
				}
				if slices.ContainsFunc(c.away, func(away [2]int) bool { return away[0] <= all.frame && all.frame < away[1] }) {
					a.picture++
					a.sound = a.picture * frameTicks / soundTicks
					all.play(1, b)
				} else {
					all.play(1, a, b)
				}
				if all.frame == returnAt+5 && !c.noRestart {
					if from, _ := all.at[0].voter.Waiting(all.scene(0)); from == 0 || from > first+7 {
						t.Errorf("the store waits for slots from %d", from-first)
					}
				}
			}
			if whole := all.expectInStep(); slices.Min(whole[7:27]) != outcome.Sites {
				t.Errorf("so many sites made each slot: %v", whole)
			}
			for slot := 7; slot < 27; slot++ {
				pictures, _ := all.at[0].media(t, 0, slot)
				sound, _ := all.at[0].media(t, 1, slot)
				if pictures.input != sound.input || slices.Contains(c.primarys, slot) && pictures.input != anchor.Primary {
					t.Errorf("slot %d has the pictures of the %s and the sound of the %s", slot, pictures.input, sound.input)
				}
			}
		})
	}
}
