package gateway

import (
	"bytes"
	"slices"
)

// mostSets and largestSet bound what each keyframe is given.
const mostSets, largestSet = 64, 4096

// parameterSets has the newest set of each kind and id, wherever it came, and the oldest first.
type parameterSets []parameterSet

type parameterSet struct {
	role role
	id   int
	unit []byte
}

func isKept(r role, unit []byte) bool {
	return videoSetUnit <= r && r <= pictureSetUnit && len(unit) <= largestSet
}

// note takes any NAL unit.
func (p *parameterSets) note(s *syntax, unit []byte) {
	if role := s.role(unit); isKept(role, unit) {
		id, _ := s.ids(unit)
		others := slices.DeleteFunc(*p, func(old parameterSet) bool { return old.role == role && old.id == id })
		*p = append(others[max(len(others)+1-mostSets, 0):], parameterSet{role, id, bytes.Clone(unit)})
	}
}

// appendFor appends every set, after those that it depends on. The sequence set that a slice uses is the first of its kind,
// since encoders take the pictures' size from that.
func (p parameterSets) appendFor(data []byte, s *syntax, slice []byte) []byte {
	_, pictureSet := s.ids(slice)
	used := 0
	if i := slices.IndexFunc(p, func(set parameterSet) bool { return set.role == pictureSetUnit && set.id == pictureSet }); i >= 0 {
		_, used = s.ids(p[i].unit)
	}
	rank := func(set parameterSet) int {
		if set.role == sequenceSetUnit && set.id == used {
			return 2*int(set.role) - 1
		}
		return 2 * int(set.role)
	}
	for _, set := range slices.SortedStableFunc(slices.Values(p), func(a, b parameterSet) int { return rank(a) - rank(b) }) {
		data = append(append(data, startCode...), set.unit...)
	}
	return data
}
