package slate

import (
	"reflect"
	"testing"
)

func FuzzRenditions(f *testing.F) {
	f.Add(string(NewPicture([]Rendition{{Width: 640, Height: 360, Frames: []string{"key", "next"}}})))
	f.Add("short")
	f.Fuzz(func(t *testing.T, coded string) {
		all, err := Picture(coded).Renditions()
		if again, _ := NewPicture(all).Renditions(); err == nil && !reflect.DeepEqual(again, all) {
			t.Errorf("%v was read back as %v", all, again)
		}
		if _, cut := Picture(coded[:len(coded)*9/10]).Renditions(); err == nil && cut == nil {
			t.Error("it was accepted without its end")
		}
	})
}
