package membership_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"lockstep/internal/control/raftlog/chain"
	. "lockstep/internal/control/raftlog/membership"
)

var seeds = flag.Uint64("seeds", 60, "how many schedules each simulation tries")

// loseDisks plays rounds of partitions and restarts. In each, one disk is emptied or put back to any earlier state, or
// a site's member moves to another store.
func loseDisks(seed uint64, admit func(Evidence) (Floor, error)) error {
	m := newModel(seed, admit)
	m.heal()
	for round := 0; round < 6 && m.failure == nil; round++ {
		loss := m.random.IntN(8)
		for phase := range 8 {
			reachable := slices.Clone(stores)
			m.random.Shuffle(len(reachable), func(i, j int) { reachable[i], reachable[j] = reachable[j], reachable[i] })
			n := m.nodes[reachable[0]]
			switch kind := m.random.IntN(6); {
			case phase == loss && kind == 0:
				m.wanted = slices.Clone(reachable[:3])
			case phase == loss && kind > 1 && len(n.backups) > 0:
				n.disk = n.backups[max(0, len(n.backups)-1-m.random.IntN(6))]
				m.restart(n)
			case phase == loss:
				n.disk = disk{}
				m.restart(n)
			case kind < 2:
				m.restart(n)
			}
			for _, name := range stores {
				m.nodes[name].backups = append(m.nodes[name].backups, m.nodes[name].disk)
			}
			for _, name := range reachable[3:] { // so that those who are left elect another
				if m.random.IntN(2) == 0 {
					m.nodes[name].match = nil
				}
			}
			m.run(m.random.IntN(1200), reachable[:3]...)
		}
		m.heal()
	}
	return m.failure
}

func TestOneLostDiskAtATimeLosesNothingAndIsRepaired(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		err := loseDisks(seed, Admit)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestTheSimulationNeedsEachRuleOfAdmission(t *testing.T) {
	weakened := map[string]func(Evidence) (Floor, error){
		"plain Raft": func(Evidence) (Floor, error) { return Floor{}, nil },
		"no floor for entries": func(e Evidence) (Floor, error) {
			floor, err := Admit(e)
			return Floor{Term: floor.Term}, err
		},
		"no floor for terms": func(e Evidence) (Floor, error) {
			floor, err := Admit(e)
			return Floor{Last: floor.Last}, err
		},
		"a majority without witnesses": func(e Evidence) (Floor, error) {
			e.Witnesses, e.Claims = 1, []chain.Position{{Generation: e.Self.Generation}}
			return Admit(e)
		},
	}
	for name, admit := range weakened {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3000) {
				err := loseDisks(seed, admit)
				if err != nil {
					t.Logf("seed %d: %v", seed, err)
					return
				}
			}
			t.Error("no schedule shows the fault")
		})
	}
}

// fork loses one disk and cuts a second member off, with changes that only those two had. The operator recovers, and the
// second member then returns.
func fork(seed uint64) error {
	m := newModel(seed, Admit)
	for round := 0; round < 3; round++ {
		m.heal()
		order := slices.Clone(m.wanted)
		m.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
		emptied, survivor, absent := m.nodes[order[0]], m.nodes[order[1]], m.nodes[order[2]]
		m.run(m.random.IntN(600), emptied.name, absent.name)
		emptied.disk = disk{}
		m.restart(emptied)
		old := absent.log
		reachable := []string{emptied.name, survivor.name}
		if m.random.IntN(2) == 0 {
			slices.Reverse(reachable)
		}
		base := m.recover(reachable)
		m.run(m.random.IntN(600), reachable...)
		if m.random.IntN(2) == 0 {
			m.restart(absent)
		}
		m.heal()
		if m.failure != nil {
			break
		}

		history := m.leader().log[0].history
		if history.Now.Generation.Number != uint64(round+2) {
			return fmt.Errorf("the cluster went on in generation %d", history.Now.Generation.Number)
		}
		for i, e := range old {
			kept := i < len(base.log) && base.log[i].serial == e.serial
			relation := history.Relate(e.history.Now)
			// Revisions below the base are not checked: the old generation had one history up to what was committed.
			if kept && relation != chain.Distant || !kept && i >= len(base.log)-1 && relation != chain.Forked {
				return fmt.Errorf("entry %d of the member that was absent has relation %d, and kept is %v", i, relation, kept)
			}
		}
	}
	return m.failure
}

func TestARecoveryWinsAndWhatItLackedIsAFork(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		err := fork(seed)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}
