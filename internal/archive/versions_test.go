package archive

import (
	"context"
	"testing"

	"lockstep/internal/archive/blob"
	"lockstep/internal/plan/config"
)

func (f faulty) Sweep(ctx context.Context) error {
	if f.p.w.keepsVersions {
		return blob.ErrKeepsVersions
	}
	return f.Store.Sweep(ctx)
}

func TestABucketThatKeepsVersionsIsReportedForAChannelsRetentionToo(t *testing.T) {
	t.Parallel()
	inWorld(t, func(w *world) {
		w.cluster.Regions, w.keepsVersions = w.cluster.Regions[:2], true
		w.start("b1", "a1")
		w.run(spanTime)
		if warning := w.packagers["a1"].Status().Unfreed; warning != "" {
			w.t.Errorf("with no retention the status says: %s", warning)
		}
		w.restartWith(func(ch *config.Channel) { ch.ArchiveRetention = 30 * spanTime })
		w.run(spanTime)
		if w.packagers["a1"].Status().Unfreed == "" {
			w.t.Error("the status does not say that the channel's retention frees nothing")
		}
	})
}
