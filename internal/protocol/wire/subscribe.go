package wire

import (
	"time"

	"lockstep/internal/base/codec"
)

// A packager repeats Subscribe this often, and a store keeps to it this long.
const SubscribeEvery, SubscriptionLasts = time.Second, 5 * time.Second

// Subscribe asks a store to announce a channel's outcomes to the sender. Any other message from a
// packager about the channel does so too, so that nothing falls between an answer and the announcements.
// A store announces to the owners that its own file names without being asked.
//
// From a proxy to an owner it says that the proxy has viewers, whose rows should not wait for a heartbeat.
type Subscribe struct{}

func (*Subscribe) kind() kind        { return 41 }
func (*Subscribe) code(*codec.Coder) {}
