package config

import (
	"encoding/base64"
	"strings"

	"lockstep/internal/media/slate"
)

// Pictures is the still pictures that a channel asks for. Stores put them in each slot's presentation record, and packagers go by that,
// so either may change on air.
type Pictures struct {
	SlatePicture slate.Picture
	Thumbnails   bool
}

// clearThumbnails is how a protected channel asks for thumbnails, which no DRM covers.
const clearThumbnails = "clear"

// PictureText returns the value of slate_picture.
func PictureText(p slate.Picture) string { return base64.StdEncoding.EncodeToString([]byte(p)) }

func readPictures(ch *Channel, field func(string) value) (p Pictures) {
	p.SlatePicture = scalar(field("slate_picture"), "", "what `lockstep channel slate --print` makes of a picture", func(s string) (slate.Picture, bool) {
		coded, _ := base64.StdEncoding.DecodeString(s) // the checksum shows any loss
		_, err := slate.Picture(coded).Renditions()
		return slate.Picture(coded), err == nil
	})
	asked := scalar(field("thumbnails"), "false", "true, false or clear", func(s string) (string, bool) {
		s = strings.ToLower(s)
		return s, s == "true" || s == "false" || s == clearThumbnails
	})
	if p.Thumbnails = asked != "false"; asked == "true" && ch.Protected() {
		field("thumbnails").failf("cannot be encrypted, and the channel is protected; write `clear` to let anyone see them")
	}
	return p
}

func marshalPictures(m mapping, ch *Channel) {
	if m.set("slate_picture", PictureText(ch.SlatePicture)); ch.Thumbnails && ch.Protected() {
		m.set("thumbnails", clearThumbnails)
	} else {
		m.set("thumbnails", ch.Thumbnails)
	}
}
