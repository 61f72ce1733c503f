package judge

// sizes sums the segments that were read of the tracks with one name.
type sizes struct{ bytes, seconds float64 }

func (t *track) weigh(size int32) {
	if t.sizes[t.name] == nil {
		t.sizes[t.name] = new(sizes)
	}
	t.sizes[t.name].bytes += float64(size)
	t.sizes[t.name].seconds += t.grid.Segment().Seconds()
}

// published estimates the bytes of one copy of every channel, from the start of the record to its end.
func (tr *trial) published() int64 {
	var rate float64
	for _, ch := range tr.record.Cluster.Channels {
		for _, t := range ch.Tracks {
			if s := tr.sizes[t.Name]; s != nil {
				rate += s.bytes / s.seconds
			}
		}
	}
	return int64(rate * tr.report.Seconds)
}
