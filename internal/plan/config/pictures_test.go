package config

import (
	"strings"
	"testing"

	"lockstep/internal/media/slate"
)

func TestPicturesAreReadBackAndAProtectedChannelMustAskForClearOnes(t *testing.T) {
	c := mustParse(t, example(t))
	ch := c.Channels[0]
	ch.Pictures = Pictures{slate.NewPicture([]slate.Rendition{{Width: 16, Height: 16, Frames: []string{"key"}}}), true}
	ch.Protect.Keys = BuiltInKeys
	text := string(Marshal(c))
	if back := mustParse(t, text).Channels[0]; back.Pictures != ch.Pictures {
		t.Errorf("they were read back as %+v", back.Pictures)
	}
	for cause, change := range map[string][2]string{
		"write `clear`":          {"thumbnails: clear", "thumbnails: true"},
		"true, false or clear":   {"thumbnails: clear", "thumbnails: 2s"},
		"lockstep channel slate": {PictureText(ch.SlatePicture), "logo.png"},
	} {
		if _, err := Parse([]byte(strings.Replace(text, change[0], change[1], 1)), "/"); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gave %v", change[1], err)
		}
	}
}
