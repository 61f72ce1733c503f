package havoc

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// These episodes make the cluster move channels by itself. They need several nodes of a role in a place.
var mendingEpisodes = []string{"lose-store", "lose-encoder", "lose-packager", "long-absence", "drain"}

func (s *stage) lose(p *process) error {
	defer s.note(record.Lose, p, time.Now())
	p.lost.Store(true)
	p.kill()
	return os.RemoveAll(p.Data)
}

// onAir asks how many channels each node carries now.
func (s *stage) onAir() (map[string]int, error) {
	output, err := exec.Command(s.Binary, "load", "--json", "--config", s.Config).Output()
	var load struct {
		Nodes []struct {
			Name  string
			OnAir int `json:"on_air"`
		}
	}
	if err := errors.Join(err, json.Unmarshal(output, &load)); err != nil {
		return nil, fmt.Errorf("lockstep load: %w", err)
	}
	counts := map[string]int{}
	for _, n := range load.Nodes {
		counts[n.Name] = n.OnAir
	}
	return counts, nil
}

// withBusiest picks the first of some places that still has two nodes of a role. It passes on the one that has more channels, and the other places.
func (s *stage) withBusiest(role string, places []string, then func(p *process, others []string)) {
	counts, err := s.onAir()
	i := slices.IndexFunc(places, func(place string) bool { return len(s.at(place, role)) > 1 })
	if i < 0 {
		err = fmt.Errorf("no place has a %s to spare", role)
	}
	if err != nil {
		s.group.Go(func() error { return err })
		return
	}
	p := slices.MaxFunc(s.at(places[i], role), func(a, b *process) int { return counts[a.Name] - counts[b.Name] })
	then(p, slices.Delete(places, i, i+1))
}

// loseStore loses a store for good, and then another site. Its channels go on only if they have been mended.
func loseStore(s *stage, a, b, c string) {
	s.withBusiest(layout.Store, []string{a, b, c}, func(p *process, others []string) {
		s.after(0, s.lose, p)
		s.after(s.between(19, 22), s.kill(s.between(12, 14)), s.at(others[0])...)
		s.dropOn(s.targets(), "", s.between(25, 28), blip, others[1])
		s.rest(105 * time.Second) // a control member is replaced after a minute, which a leader that restarts counts anew
	})
}

// loseEncoder loses an encoder for good, and then needs its site's copies.
func loseEncoder(s *stage, a, b, c string) {
	s.withBusiest(layout.Encoder, []string{a, b, c}, func(p *process, others []string) {
		s.after(0, s.lose, p)
		s.dropOn(s.someChannels(s.random, len(s.Cluster.Channels)), "", s.between(20, 22), time.Second, others...)
	})
}

func losePackager(s *stage, _, _, _ string) {
	s.withBusiest(layout.Packager, shuffled(s.random, s.Cluster.Regions), func(p *process, _ []string) {
		s.after(0, s.lose, p)
		s.rest(15 * time.Second)
	})
}

// longAbsence has a store come back, knowing nothing, just as its channels are given to another or soon after.
func longAbsence(s *stage, a, b, c string) {
	s.withBusiest(layout.Store, []string{a, b, c}, func(p *process, others []string) {
		length := s.between(10, 17)
		s.after(0, shuffled(s.random, []fault{s.pause(length), s.kill(length), s.emptyDisk(length)})[0], p)
		s.dropOn(s.targets(), "", 8*time.Second, 8*time.Second, others[0])
		s.dropOn(s.targets(), "", length+s.between(5, 7), time.Second, others...)
	})
}

// drain empties a store while another site lacks the frames of some channels, and restarts it once it is said to be empty.
func drain(s *stage, a, b, c string) {
	s.withBusiest(layout.Store, []string{a, b, c}, func(p *process, others []string) {
		s.dropOn(s.targets(), "", 0, 20*time.Second, others[0])
		s.after(0, func(p *process) error {
			if err := s.apply(setDrain(p.Name, true), time.Time{}); err != nil {
				return err
			}
			if err := s.awaitEmpty(p); err != nil {
				return err
			}
			wait(s.ctx, calm)
			return errors.Join(s.apply(setDrain(p.Name, false), time.Time{}), s.kill(time.Second)(p))
		}, p)
	})
}

func (s *stage) awaitEmpty(p *process) error {
	for end := time.Now().Add(90 * time.Second); time.Now().Before(end) && wait(s.ctx, time.Second); {
		counts, err := s.onAir()
		if err == nil && counts[p.Name] == 0 {
			return nil
		}
	}
	return fmt.Errorf("%s was not drained", p.Name)
}

func setDrain(store string, on bool) func(*clusterFile, time.Time) error {
	return func(file *clusterFile, _ time.Time) error {
		node := file.Rest["sites"]
		var sites []object
		if err := node.Decode(&sites); err != nil {
			return err
		}
		for _, site := range sites {
			for _, keys := range objects(site, "stores") {
				if keys["name"] == store {
					keys["drain"] = on
				}
			}
		}
		err := node.Encode(sites)
		file.Rest["sites"] = node
		return err
	}
}
