package membership

import (
	"cmp"
	"slices"
)

// IsSlow reports whether the member's disk is slow. One of an earlier release counts as slow, since it relieves no other.
func (r Report) IsSlow() bool { return !slices.Contains(r.Quick, r.Store) }

// StandIns returns the stores that can do a member's work while its disk is slow, with the best first. Each is in touch with a
// majority of voters whose disks are quick. So there are none if the log needs a slow disk anyway, as when all are slow.
func StandIns(self Report, answers map[string]Report) []string {
	if !self.IsSlow() {
		return nil
	}
	var voters []string
	for _, s := range self.Servers {
		if s.Voter {
			voters = append(voters, s.ID.Store())
		}
	}
	quick := slices.DeleteFunc(slices.Clone(voters), func(store string) bool {
		r := answers[store]
		return store == self.Store || r.IsSlow() || r.Generation != self.Generation || !self.lists(r.ID)
	})
	able := slices.DeleteFunc(slices.Clone(quick), func(store string) bool {
		heard := slices.DeleteFunc(slices.Clone(quick), func(other string) bool { return !slices.Contains(answers[store].Quick, other) })
		return 2*len(heard) <= len(voters)
	})
	slices.SortFunc(able, func(a, b string) int { return cmp.Or(answers[b].Last.Compare(answers[a].Last), cmp.Compare(a, b)) })
	return able
}
