package api

import "lockstep/internal/control/draft"

// noteLastVoters asks a store only if a booking that it was to take over is cancelled, and then only once.
func (c *call) noteLastVoters(d *draft.Draft) {
	answers := draft.Answers{}
	d.NoteLastVoters(func(store string) map[string]draft.StoreSays {
		if _, asked := answers[store]; !asked && c.AskStore != nil {
			answers[store] = c.askStores(c.ctx, []string{store})[store]
		}
		return answers[store]
	})
}
