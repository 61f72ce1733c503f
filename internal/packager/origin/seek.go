package origin

import (
	"bytes"
	"errors"

	"lockstep/internal/control/lookup"
	"lockstep/internal/packager/web"
	"lockstep/internal/plan/config"
)

// seek answers a request for a channel that the packager does not know, once it has been looked up.
func (o *Origin) seek(name string, out *output, path []byte, r *web.Request, later web.Replier) web.Response {
	if o.options.Seek == nil || config.CheckName(name) != nil {
		return o.unknown(noChannel)
	}
	kept := *r // the server reuses its memory
	kept.Path, kept.Query, kept.Secret = bytes.Clone(r.Path), bytes.Clone(r.Query), bytes.Clone(r.Secret)
	keptPath := bytes.Clone(path)
	o.options.Seek(name, func(err error) {
		switch {
		case o.channel([]byte(name)) != nil:
			reply(later, o.serveIn(out, keptPath, &kept, later))
		case errors.Is(err, lookup.ErrNoChannel):
			later.Reply(noChannel)
		default:
			later.Reply(behind)
		}
	})
	return web.Later
}

// gone is the answer for a request whose channel the packager has just let go. If it was looked up, it may still exist.
func (o *Origin) gone() web.Response {
	if o.options.Seek == nil {
		return noChannel
	}
	return behind
}
