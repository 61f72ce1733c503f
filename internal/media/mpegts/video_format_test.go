package mpegts

import "testing"

func TestAKeyframeThatStatesNoShapeOrColourChangesNoVideoFormat(t *testing.T) {
	stated := VideoFormat{Width: 720, Height: 576, Chroma: 1, Depth: 10, Pixel: 12. / 11, Primaries: 9, Transfer: 18, Matrix: 9, FullRange: true}
	silent := VideoFormat{Width: 720, Height: 576, Chroma: 1, Depth: 10, Primaries: unstated, Transfer: unstated, Matrix: unstated}
	if got := silent.After(stated); got != stated {
		t.Errorf("it is %+v", got)
	}
	if got := stated.After(silent); got != stated {
		t.Errorf("what is stated became %+v", got)
	}
	if silent.Width = 1920; silent.After(stated) != silent {
		t.Errorf("pictures of another size took on %+v", silent.After(stated))
	}
}
