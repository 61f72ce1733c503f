package havoc

import (
	"os"
	"slices"
	"time"

	"go.yaml.in/yaml/v3"

	"lockstep/audit/layout"
)

// homes kills and pauses single packagers, so that guests lose one home or both.
func homes(s *stage, _, _, _ string) {
	for _, region := range s.Cluster.Regions {
		packagers := shuffled(s.random, s.at(region))
		for _, p := range packagers[:len(packagers)-1] {
			s.after(s.between(0, 8), shuffled(s.random, []fault{s.kill(s.between(6, 14)), s.pause(s.between(6, 14))})[0], p)
		}
	}
}

// A change of stores is applied with some notice, and each site then hands over in turn.
const notice, apart = 12 * time.Second, 30 * time.Second

// trouble makes faults around one site's handover.
type trouble func(s *stage, at time.Duration, site, other string)

// handOver has `lockstep apply` make a change, and troubles each site's handover.
func handOver(change func(*clusterFile, time.Time) error, meanwhile trouble) func(s *stage, a, b, c string) {
	return func(s *stage, a, b, _ string) {
		from := time.Now().Add(notice)
		s.group.Go(func() error { return s.apply(change, from) })
		for i, site := range s.Cluster.Sites {
			at := notice + time.Duration(i)*apart
			s.dropOn(s.targets(), "", at+s.between(-2, 2), blip, a, b)
			meanwhile(s, at, site, s.Cluster.Sites[(i+1)%3])
		}
		s.rest(notice + 3*apart)
	}
}

// restarts kills one of the site's stores, or another site.
func restarts(s *stage, at time.Duration, site, other string) {
	victims := shuffled(s.random, s.at(site, layout.Store))[:1]
	if s.random.IntN(3) == 0 {
		victims = s.at(other)
	}
	s.after(at+s.between(-4, 0.5), s.kill(s.between(1, 9)), victims...)
}

// lostDisks gives a store of the site, or of another, an empty or old disk.
func lostDisks(s *stage, at time.Duration, site, other string) {
	const age = 4 * time.Second
	victim := shuffled(s.random, s.at([]string{site, site, other}[s.random.IntN(3)], layout.Store))[0]
	if at += s.between(-3, 2); s.random.IntN(2) == 0 {
		s.after(at, s.emptyDisk(s.between(0, 4)), victim)
	} else {
		s.after(at-age, s.oldDisk(age), victim)
	}
}

// retireStores ends the first store of every site, whose channels go to the others.
func retireStores(file *clusterFile, from time.Time) error {
	node := file.Rest["sites"]
	var sites []struct {
		Stores []map[string]any
		Rest   map[string]yaml.Node `yaml:",inline"`
	}
	if err := node.Decode(&sites); err != nil {
		return err
	}
	for i, site := range sites {
		site.Stores[0]["until"] = from.Add(time.Duration(i) * apart).UTC().Format(time.RFC3339)
	}
	err := node.Encode(sites)
	file.Rest["sites"] = node
	return err
}

// changeGroups moves every channel to the next group.
func changeGroups(file *clusterFile, from time.Time) error {
	var groups []string
	for _, channel := range file.Channels {
		groups = append(groups, channel["group"].Value)
	}
	slices.Sort(groups)
	groups = slices.Compact(groups)
	for _, channel := range file.Channels {
		to := groups[(slices.Index(groups, channel["group"].Value)+1)%len(groups)]
		var list yaml.Node
		if err := list.Encode([]map[string]string{{"to": to, "from": from.UTC().Format(time.RFC3339)}}); err != nil {
			return err
		}
		channel["moves"] = list
	}
	return nil
}

func (s *stage) apply(change func(*clusterFile, time.Time) error, from time.Time) error {
	text, err := os.ReadFile(s.Config)
	if err != nil {
		return err
	}
	var file clusterFile
	if err := yaml.Unmarshal(text, &file); err != nil {
		return err
	}
	if err := change(&file, from); err != nil {
		return err
	}
	if text, err = yaml.Marshal(file); err != nil {
		return err
	}
	if err := os.WriteFile(s.Config+".new", text, 0o640); err != nil {
		return err
	}
	return run(s.Binary, "apply", s.Config+".new", "--config", s.Config)
}
