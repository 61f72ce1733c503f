package cmaf

import "fmt"

// AtmosComplexity returns the complexity index of E-AC-3 that has Dolby Atmos objects, and otherwise 0 (ETSI TS 103 420, annex C).
func (in Init) AtmosComplexity() int {
	const substreamAt = 2
	if in.Codec != "ec-3" || len(in.Config) < substreamAt {
		return 0
	}
	rest := in.Config[substreamAt:]
	for range in.Config[1]&7 + 1 {
		size := 3
		if len(rest) >= size && rest[2]>>1&15 > 0 { // it has dependent substreams, and says where they play
			size++
		}
		rest = rest[min(size, len(rest)):]
	}
	if len(rest) < 2 || rest[0]&1 == 0 {
		return 0
	}
	return int(rest[1])
}

// Vision is Dolby Vision on top of HEVC that also plays without it. The zero Vision is none.
type Vision struct {
	Codec string // such as dvh1.08.06
	Brand string // which says what the HEVC is by itself
}

// readVision reads the boxes of a sample entry of pictures.
func readVision(entry Type, boxes []byte) Vision {
	const compatibleProfile = 8
	record := optionalBox(boxes, "dvvC")
	if len(record) < 5 || record[2]>>1 != compatibleProfile {
		return Vision{}
	}
	code := map[string]string{"hvc1": "dvh1", "hev1": "dvhe"}[entry.String()]
	brand := map[byte]string{1: "db1p", 2: "db2g", 4: "db4h"}[record[4]>>4]
	if code == "" || brand == "" {
		return Vision{}
	}
	return Vision{fmt.Sprintf("%s.%02d.%02d", code, compatibleProfile, record[2]&1<<5|record[3]>>3), brand}
}
