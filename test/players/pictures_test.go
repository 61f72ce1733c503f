//go:build system

package players

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/color"
	"image/draw"
	"image/jpeg"
	"image/png"
	"net/http"
	"os"
	"path/filepath"

	"lockstep/internal/media/timeline"
	"lockstep/test/players/audience"
	"lockstep/test/rig"
)

var red, blue = color.RGBA{R: 255, A: 255}, color.RGBA{B: 255, A: 255}

// showOnSlate gives the channel a picture of one colour. Its top is grey, by which viewers know a slate.
func (h *house) showOnSlate(colour color.Color) {
	picture := image.NewRGBA(image.Rect(0, 0, 1280, 720))
	draw.Draw(picture, picture.Rect, image.NewUniform(colour), image.Point{}, draw.Src)
	draw.Draw(picture, image.Rect(0, 0, 1280, 160), image.NewUniform(color.Gray{Y: 128}), image.Point{}, draw.Src)
	var coded bytes.Buffer
	file := filepath.Join(h.t.TempDir(), "slate.png")
	rig.Must(h.t, png.Encode(&coded, picture))
	rig.Must(h.t, os.WriteFile(file, coded.Bytes(), 0o600))
	h.Run("channel", "slate", h.channel.Name, file)
}

// noteRed counts the moments at which the middle of a slate is red, up to five. Each reading takes time from the count of pictures.
const noteRed = `; globalThis.reds = 0; const dot = new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true});
	setInterval(() => {
		if (reds >= 5 || !(record.pictures.at(-1)?.number < 0)) return;
		dot.drawImage(video, video.videoWidth / 2, video.videoHeight / 2, 1, 1, 0, 0, 1, 1);
		const [r, g, b] = dot.getImageData(0, 0, 1, 1).data;
		if (r > 230 && g < 40 && b < 40) reds++;
	}, 200);`

// expectThumbnails has each player that knows them fetch the thumbnail of what it is showing.
func (h *house) expectThumbnails() {
	const show = `url => { const image = new Image(); image.onload = () => globalThis.thumbnail = {url, time: video.currentTime, width: image.width}; image.src = url }`
	asks := map[string]string{
		"shaka":  `player.getThumbnails(null, video.currentTime).then(t => show(t.uris[0]))`,
		"dashjs": `player.provideThumbnail(player.timeInDvrWindow(), t => show(t.url))`,
	}
	for i, v := range h.viewers {
		ask, knows := asks[h.players[i].Library]
		if !knows {
			continue
		}
		var got struct{ URL string }
		showing := h.showing(v)
		rig.Must(h.t, v.Evaluate(fmt.Sprintf(`{ const video = document.querySelector("video"), show = %s; %s; 0 }`, show, ask), new(int)))
		(&house{t: h.t, players: h.players[i : i+1], viewers: h.viewers[i : i+1]}).each(func(ctx context.Context, v *audience.Viewer) error {
			return v.Until(ctx, "globalThis.thumbnail?.width == 320")
		})
		rig.Must(h.t, v.Evaluate("globalThis.thumbnail ?? {}", &got))
		var n timeline.Slot
		if _, err := fmt.Sscanf(filepath.Base(got.URL), "%d.jpg", &n); err != nil || n < showing || n > h.showing(v) {
			h.t.Errorf("%s shows slot %d, and gave the thumbnail %q", h.players[i].Name, showing, got.URL)
		}
	}
}

// showing returns the slot of the last numbered picture that a viewer has shown.
func (h *house) showing(v *audience.Viewer) timeline.Slot {
	var number int64
	rig.Must(h.t, v.Evaluate("record.pictures.findLast(p => p.number >= 0).number", &number))
	g := &h.channel.Tracks[0].Grid
	now := g.FirstFrame(h.now())
	return g.SlotOf(now + audience.FramesBetween(now, number))
}

// thumbnailIsRed reads slot n's in every region, which must agree.
func (h *house) thumbnailIsRed(n timeline.Slot) bool {
	var first []byte
	for region := range h.Config.Regions {
		_, coded, err := rig.Get(h.t, http.DefaultClient, fmt.Sprint(h.folder(h.Viewers(region)), "234p/thumbnail/", n, ".jpg"))
		if rig.Must(h.t, err); first != nil && !bytes.Equal(coded, first) {
			h.t.Errorf("region %d has another thumbnail of slot %d", region, n)
		}
		first = coded
	}
	picture, err := jpeg.Decode(bytes.NewReader(first))
	rig.Must(h.t, err)
	r, g, b, _ := picture.At(160, 90).RGBA()
	return r>>8 > 230 && g>>8 < 40 && b>>8 < 40
}
