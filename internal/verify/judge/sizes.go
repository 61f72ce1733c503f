package judge

// rendition stands for the tracks of all channels that should be of one size.
type rendition struct {
	name    string
	bitrate int64
}

// sizes sums the segments that were read of one rendition.
type sizes struct{ bytes, seconds float64 }

func (t *track) weigh(size int32) {
	r := rendition{t.name, t.bitrate}
	if t.sizes[r] == nil {
		t.sizes[r] = new(sizes)
	}
	t.sizes[r].bytes += float64(size)
	t.sizes[r].seconds += t.grid.Segment().Seconds()
}

// published estimates the bytes of one copy of every channel, from the start of the record to its end.
func (tr *trial) published() int64 {
	var rate float64
	for _, ch := range tr.record.Cluster.Channels {
		for _, t := range ch.Tracks {
			if s := tr.sizes[rendition{t.Name, t.Bitrate}]; s != nil {
				rate += s.bytes / s.seconds
			}
		}
	}
	return int64(rate * tr.report.Seconds)
}
