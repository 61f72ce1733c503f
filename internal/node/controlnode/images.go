package controlnode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"lockstep/internal/archive/blob"
	"lockstep/internal/control/raftlog"
	"lockstep/internal/control/raftlog/chain"
	"lockstep/internal/plan/config"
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
	image, err := n.getFromAny(ctx, ImagePath, imageTimeout)
	if err != nil {
		return last, err
	}
	generation := share.Position.Generation
	err = blob.Write(ctx, archive.Replace, fmt.Sprintf("%s/%06d-%s.image", ImagesDir, generation.Number, generation.ID), image)
	if err != nil {
		return last, err
	}
	return share.Position, nil
}

// ArchivedImages returns the latest generation's copy from each region's archive that has one, by the archive's name.
// The error names those that could not be read.
func ArchivedImages(ctx context.Context, regions []config.Region, open func(config.Region) (blob.Reader, error)) (map[string][]byte, error) {
	images := map[string][]byte{}
	var problems []error
	for _, region := range regions {
		archive, err := open(region)
		var image []byte
		if err == nil {
			image, err = newestImage(ctx, archive)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("the archive of %s: %w", region.Name, err))
		} else if image != nil {
			images["the archive of "+region.Name] = image
		}
	}
	return images, errors.Join(problems...)
}

// newestImage returns nil if the archive has none.
func newestImage(ctx context.Context, archive blob.Reader) ([]byte, error) {
	keys, err := archive.List(ctx, ImagesDir, "", blob.MaxList)
	if err != nil || len(keys) == 0 {
		return nil, err
	}
	body, err := archive.Get(ctx, slices.Max(keys), 0, raftlog.MaxImage)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	image, err := io.ReadAll(body)
	if err != nil {
		return nil, err
	}
	return image, raftlog.CheckImage(image)
}
