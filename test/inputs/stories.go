package inputs

import (
	"sync"
	"testing"
)

// Story is what happens to one channel, with its checks.
type Story struct {
	Channel
	Tell func(*testing.T, *Feed)
}

// Tell starts one cluster, and tells all the stories in it at once, each as a subtest. They do not
// count against -parallel, since they mostly sleep.
func Tell(t *testing.T, stories ...Story) {
	t.Helper()
	Start(t, ChannelsOf(stories)...).Tell(t, stories...)
}

// ChannelsOf returns those that the stories need.
func ChannelsOf(stories []Story) (channels []Channel) {
	for _, story := range stories {
		channels = append(channels, story.Channel)
	}
	return channels
}

// Tell tells stories of channels that are running.
func (b *Broadcast) Tell(t *testing.T, stories ...Story) {
	var telling sync.WaitGroup
	for _, story := range stories {
		telling.Go(func() {
			t.Run(story.Name, func(t *testing.T) {
				f := b.Feeds[story.Name]
				defer f.explainFailure(t)
				story.Tell(t, f)
			})
		})
	}
	telling.Wait()
}
