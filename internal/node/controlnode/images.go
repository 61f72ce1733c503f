package controlnode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/spread"
	"lockstep/internal/control/api"
	"lockstep/internal/control/draft"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/control/state"
	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

const (
	// ImagesDir is where an archive keeps a copy of the whole state, one for each generation. No channel has such a name.
	ImagesDir = "_control"
	// imageTimeout is for fetching one.
	imageTimeout = time.Minute
)

// KeepImage puts a copy of the whole state in an archive, for `recover`, unless the log is still at last. It returns what
// to give as last the next time. One packager of each region should call it, once it owns the archive.
func (n *Node) KeepImage(ctx context.Context, archive blob.Store, last chain.Position) (chain.Position, error) {
	share := n.follower.Status()
	if !share.Current || share.Position == last {
		return last, nil
	}
	generation := share.Position.Generation
	key := fmt.Sprintf("%s/%06d-%s.image", ImagesDir, generation.Number, generation.ID)
	// These are read first, so the log has had all that is in them unless it has gone back.
	stored, err := storedImages(ctx, archive, func(other string) bool { return other == key || last.Generation != generation })
	if err != nil {
		return last, err
	}
	image, err := n.getFromAny(ctx, ImagePath, imageTimeout)
	if err != nil {
		return last, err
	}
	own, err := raftlog.Summarize(image)
	if err != nil || own.At.Generation != generation {
		return last, err
	}
	for other, content := range stored {
		err = errors.Join(err, n.setAsideUnlessPast(ctx, archive, other, content, own))
	}
	if err == nil {
		err = blob.Write(ctx, archive.Replace, key, image)
	}
	if err == nil {
		err = n.keepClusterFile(ctx, archive, image)
	}
	if err != nil {
		return last, err
	}
	return share.Position, nil
}

// keepClusterFile puts an image's plan in the archive, with this host's settings. The node's own share would not do: to apply
// a file that lacks the other groups' channels is to delete them.
func (n *Node) keepClusterFile(ctx context.Context, archive blob.Store, image []byte) error {
	text, err := config.ReadFile(n.File)
	if err != nil {
		return err
	}
	_, host, err := document.Split(text, filepath.Dir(n.File))
	if err != nil {
		return fmt.Errorf("%s: %w", n.File, err)
	}
	plan := state.New()
	header := chain.Header{Cluster: n.creds.ClusterID(), Covers: chain.ActiveChannels}
	header.At, err = raftlog.Load(image, plan)
	if err != nil {
		return err
	}
	file, err := draft.Export(plan.View(), false)
	if err != nil {
		return err
	}
	return blob.Write(ctx, archive.Replace, ownership.ClusterFileKey, api.Exported{Revision: header.At.Revision, File: file, Header: header}.Text(host))
}

// OpenArchive opens an archive on this host. It fails if that has neither an image nor a claim, since a folder that is unmounted, or is
// on another host, would otherwise pass for an archive with no image.
func OpenArchive(ctx context.Context, archive config.Archive) (blob.Reader, error) {
	store, err := spread.Open(archive)
	if err != nil {
		return nil, err
	}
	images, err := store.List(ctx, ImagesDir, "", 1)
	if err == nil && len(images) == 0 {
		_, err = ownership.Read(ctx, store)
	}
	if errors.Is(err, blob.ErrNotFound) {
		return nil, errors.New("no archive is there")
	}
	return store, err
}

// serveArchive lets `recover` read through a packager that has no plan yet, and so cannot start its archive.
func (n *Node) serveArchive(w http.ResponseWriter, r *http.Request) {
	archive, err := OpenArchive(r.Context(), n.ownArchive())
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	blob.Handler(archive).ServeHTTP(w, r)
}

// ArchivedImages returns a cluster's latest copy from each region's archive that has one, by the archive's name.
// unread names the regions whose archive could not be read, and the error says why.
func ArchivedImages(ctx context.Context, cluster string, regions []config.Region, open func(config.Region) (blob.Reader, error)) (images map[string][]byte, unread []string, err error) {
	images = map[string][]byte{}
	var problems []error
	for _, region := range regions {
		archive, err := open(region)
		var image []byte
		if err == nil {
			image, err = newestImage(ctx, cluster, archive, nil)
		}
		if err != nil {
			unread = append(unread, region.Name)
			problems = append(problems, fmt.Errorf("the archive of %s: %w", region.Name, err))
		} else if image != nil {
			images["the archive of "+region.Name] = image
		}
	}
	return images, unread, errors.Join(problems...)
}

// newestImage returns nil if the archive has none of the cluster's. A damaged one is an error, unless there is a passOver to tell of it.
func newestImage(ctx context.Context, cluster string, archive blob.Reader, passOver func(key string, damage error)) ([]byte, error) {
	keys, err := imageKeys(ctx, archive)
	if err != nil {
		return nil, err
	}
	var unnamed []byte // the latest that names no cluster, and so may be a former owner's
	var unnamedAt time.Time
	for _, key := range slices.Backward(keys) {
		image, err := readImage(ctx, archive, key)
		var summary raftlog.Summary
		if err == nil {
			summary, err = raftlog.Summarize(image)
			if err != nil && passOver != nil {
				passOver(key, err)
				continue
			}
		}
		switch {
		case err != nil && unnamed == nil:
			return nil, err
		case err != nil || !summary.IsOf(cluster):
		case summary.Cluster != "" && !summary.Time.Before(unnamedAt):
			return image, nil
		case unnamed == nil:
			unnamed, unnamedAt = image, summary.Time
		}
	}
	return unnamed, nil
}

func readImage(ctx context.Context, archive blob.Reader, key string) ([]byte, error) {
	body, err := archive.Get(ctx, key, 0, raftlog.MaxImage)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

// ownArchive returns a packager's, as the plan has it, or else its host's file.
func (n *Node) ownArchive() config.Archive {
	known := n.known()
	if known.Packager(n.Name) == nil {
		known = n.host.Load()
	}
	own := slices.IndexFunc(known.Regions, func(region config.Region) bool { return region.Name == known.Packager(n.Name).Region })
	return known.Regions[own].Archive
}
