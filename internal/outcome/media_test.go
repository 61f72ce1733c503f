package outcome

import "testing"

func TestOnlyPicturesOrSoundAreMedia(t *testing.T) {
	gap, copied := Choice{}, Choice{Value: Value{Size: 1}}
	subtitles := copied
	subtitles.Marks = Text
	if (Row{Tracks: []Choice{gap, subtitles, {Marks: Absent}}}).HasMedia() || !(Row{Tracks: []Choice{gap, copied}}).HasMedia() {
		t.Error("a gap or subtitles count as media, or one track of it does not")
	}
}
