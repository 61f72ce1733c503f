package havoc

import (
	"errors"
	"slices"
	"time"

	"lockstep/audit/layout"
	"lockstep/audit/record"
)

// upgrade follows the changelog's steps, once the old release has archived some spans and freed them. Old and new nodes
// do not talk, which is noted as a partition.
func upgrade(s *stage, a, b, c string) {
	const before, between, afterwards = 100 * time.Second, 25 * time.Second, 60 * time.Second
	withRole := func(role string) []*process {
		return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.Role != role })
	}
	steps := [][]*process{
		s.at(a, layout.Store),
		slices.Concat(s.at(b, layout.Store), withRole(layout.Packager)),
		slices.Concat(s.at(c, layout.Store), withRole(layout.Encoder)),
	}
	s.group.Go(func() (err error) {
		wait(s.ctx, before)
		var done, left []string
		for _, p := range slices.Concat(withRole(layout.Store), withRole(layout.Packager)) {
			left = append(left, p.Name)
		}
		for _, step := range steps {
			for _, p := range step {
				err = errors.Join(err, s.down(record.Kill, p, 0, func() error { p.Argv[0] = s.next; return nil }))
				if i := slices.Index(left, p.Name); i >= 0 {
					done, left = append(done, p.Name), slices.Delete(left, i, i+1)
				}
			}
			from := time.Now()
			wait(s.ctx, between)
			s.Note(record.Fault{Kind: record.Partition, Sides: [][]string{slices.Clone(done), slices.Clone(left)}, From: from, To: time.Now()})
		}
		wait(s.ctx, afterwards)
		return err
	})
}
