package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"lockstep/internal/control/draft"
	"lockstep/internal/control/state"
	"lockstep/internal/node/controlnode"
	"lockstep/internal/plan/document"
	"lockstep/test/control/controlrig"
)

func channelName(i int) string { return fmt.Sprint("ch", i) }

// fill begins the log with the whole plan as its first entry, as an upgrade does.
func fill(c *controlrig.Cluster) error {
	seed, err := largeSeed(c)
	if err != nil {
		return err
	}
	order, _ := json.Marshal(controlnode.Bootstrap{Members: members, Seed: seed.Encode()}) // it has only strings and bytes
	err = errors.Join(os.RemoveAll(filepath.Join(c.Dir, "data")), c.Start(slices.Concat(members, controlrig.Witnesses)...))
	if err != nil {
		return err
	}
	began := time.Now()
	for _, member := range members {
		err = eventually(func() error {
			answer, err := c.Call(context.Background(), member, http.MethodPost, controlnode.BootstrapPath, string(order))
			if err == nil && answer.Status != http.StatusOK {
				err = errors.New(answer.Body)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	for _, member := range members {
		err = errors.Join(err, eventually(func() error {
			_, err := c.Plan(member)
			return err
		}))
	}
	fmt.Printf("a first entry of %d MiB, with %d channels and %d ended: followed after %.1f s\n", len(order)*3/4>>20, *active, *ended, time.Since(began).Seconds())
	return err
}

// largeSeed has the active channels validated as a file's are. The ended ones are copies of one that has been archived.
func largeSeed(c *controlrig.Cluster) (*state.Change, error) {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return nil, err
	}
	text = append(text, "  - {name: over, ladder: hd, group: g0, start: 2020-01-01T00:00:00Z, end: 2020-01-01T02:00:00Z}\n"...)
	for i := range *active {
		group := 0
		if i >= *share {
			group = 1 + i%(*groups-1)
		}
		text = fmt.Appendf(text, "  - {name: %s, ladder: hd, group: g%d, start: 2020-01-01T00:00:00Z}\n", channelName(i), group)
	}
	file, _, err := document.Split(text, c.Dir)
	if err != nil {
		return nil, err
	}
	seed, err := draft.Seed(file, "bench", time.Now())
	if err != nil {
		return nil, err
	}
	over := seed.Channels[slices.IndexFunc(seed.Channels, func(ch *state.Channel) bool { return ch.Name == "over" })]
	for i := range *ended {
		archived := *over
		keys := over.Keys.Keys()
		archived.Name, archived.Stage, archived.Tags = fmt.Sprint("match", i), state.Archived, nil
		keys["name"] = archived.Name
		archived.Keys = document.Of(keys)
		seed.Channels = append(seed.Channels, &archived)
	}
	return seed, nil
}
