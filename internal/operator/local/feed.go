package local

import (
	"context"
	"fmt"
	"time"

	"lockstep/internal/encoder/ffmpeg"
	"lockstep/internal/encoder/survey"
	"lockstep/internal/media/timeline"
	"lockstep/internal/outcome"
	"lockstep/internal/plan/config"
)

// FeedName is the channel that `up --feed` adds, and PushName the one that `up --push` does.
const FeedName, PushName = "feed", "venue"

// feedPatience is how long a feed has to show a picture.
const feedPatience = 20 * time.Second

// SurveyFeed looks at a feed's URL or a video file, once it is sure that there is an ffmpeg to encode it.
func SurveyFeed(ctx context.Context, relay string) (survey.Feed, error) {
	if err := ffmpeg.Run(ffmpeg.Command(ctx, "-version")); err != nil {
		return survey.Feed{}, fmt.Errorf("a real feed needs ffmpeg 5.1 or later: %w", err)
	}
	if !config.IsURL(relay) {
		return survey.File(ctx, relay)
	}
	return survey.Listen(ctx, relay, 0, feedPatience)
}

// AddFeed adds a channel whose feed the source relays to a generated cluster, on its last three ports.
func AddFeed(c *config.Cluster, p Plan, relay string, seen survey.Feed) error {
	// A file is played with timestamps that the offset 0 fits.
	feed := &config.Feed{Relay: relay, Offsets: []config.FeedOffset{{}}, FindOffset: config.IsURL(relay)}
	for site := range feed.Inputs {
		feed.Inputs[site] = fmt.Sprintf("udp://%s:%d", loopback, p.Port+Ports-outcome.Sites+site)
	}
	return addEncoded(c, p, FeedName, feed, seen)
}

// AddPush adds a channel that takes a push.
func AddPush(c *config.Cluster, p Plan) error {
	feed := &config.Feed{Offsets: []config.FeedOffset{{}}, FindOffset: true, Key: config.NewStreamKey(), Conceal: true}
	for site := range feed.Inputs {
		feed.Inputs[site] = config.PushInput
	}
	return addEncoded(c, p, PushName, feed, survey.Feed{Rate: timeline.NewRatio(30, 1), HasSound: true})
}

// addEncoded gives the channel a small ladder, since one machine encodes it three times.
func addEncoded(c *config.Cluster, p Plan, name string, feed *config.Feed, seen survey.Feed) (err error) {
	ch := &config.Channel{Name: name, Feed: feed, Epoch: time.Unix(0, 0).UTC(), Segment: timeline.NewRatio(2, 1), End: config.Forever, Group: p.groupOf(0), External: true}
	ch.LeavesEpoch = p.SpreadEpochs
	// ffmpeg needs a keyframe before the first slot.
	ch.First = ch.SlotFrom(p.Start.Add(StartLead))
	ch.Tracks = []config.Track{
		{Name: "360p", Kind: config.Video, Width: 640, Height: 360, Bitrate: 800_000},
		{Name: "180p", Kind: config.Video, Width: 320, Height: 180, Bitrate: 250_000},
	}
	if seen.HasSound {
		ch.Tracks = append(ch.Tracks, config.Track{Name: "audio", Kind: config.Audio, Bitrate: 96_000})
	}
	for i, t := range ch.Tracks {
		rate, timescale := seen.Rate, int64(0)
		if t.Kind == config.Audio {
			rate, timescale = timeline.NewRatio(config.DefaultAudioClock, 1024), config.DefaultAudioClock
		}
		if ch.Tracks[i].Grid, err = timeline.NewGrid(ch.Segment, rate, timeline.Ratio{}, timescale); err != nil {
			return err
		}
	}
	if p.Part.Num > 0 {
		ch, err = ch.InParts(p.Part)
	}
	c.Channels = append(c.Channels, ch)
	return err
}
