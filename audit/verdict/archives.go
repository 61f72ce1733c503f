package verdict

import (
	"fmt"

	"lockstep/audit/record"
)

// archived is how long after its start a segment must be in two archives: the manual's time, and the longest episode.
const archived = archiving + 45_000

// archives holds what the regions' folders have against the playlists, the published bodies and each other. An
// archive holds a channel with parts part by part.
func (j *judge) archives(published map[key]record.Body) {
	if !j.ReadArchives {
		return
	}
	first, regions := map[key]record.Filed{}, map[key]int{}
	for _, f := range j.Filed {
		k := key{f.Channel, f.Track, f.Slot, j.cluster.Channels[f.Channel].Parts > 0}
		if regions[k]++; regions[k] == 1 {
			first[k] = f
		}
		entry, listed := j.listed[k]
		body, read := published[k]
		if read {
			j.report.Counts["archived segments held against a published body"]++
		}
		right := f.Problem == "" && f.Hash == first[k].Hash && (f.Gap || f.Shape == j.shape(k)) &&
			(!listed || f.Gap == entry.Gap) && (!read || f.Hash == body.Hash || j.cluster.Channels[f.Channel].Protected && f.Media == body.Media)
		j.require(right, WrongArchive, k, j.End, func() string {
			return fmt.Sprintf("%s has %+v; the first archive has %x, viewers got %x, and gap is %t", j.cluster.Regions[f.Region], f, first[k].Hash, body.Hash, entry.Gap)
		})
	}
	for k, entry := range j.listed {
		if start, _ := j.span(k); !entry.Gap && j.pieces(k)[0] == k && start+archived <= j.End {
			j.require(regions[k] >= min(2, len(j.cluster.Regions)), Unarchived, k, j.End, func() string {
				return fmt.Sprintf("%d ms after its start, %d archives have it", j.End-start, regions[k])
			})
		}
	}
}
