package audit

import (
	"context"
	"errors"
	"fmt"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/archive/spread"
	"lockstep/internal/plan/config"
)

var errUnclaimed = errors.New("no packager has claimed the archive; see lockstep status")

// open returns a region's archive. What is written to a folder belongs to the user that its packagers run as.
func open(region config.Region) (blob.Store, error) {
	return spread.OpenWith(openPlace, region.Archive)
}

func openPlace(place config.Archive) (blob.Store, error) {
	if place.S3 != nil {
		return blob.Open(place)
	}
	folder, err := blob.NewFolderLike(place.Dir, ownership.Dir)
	if err != nil { // or else an unmounted disk, or the wrong machine, would pass as an empty archive
		return nil, fmt.Errorf("the archive is not on this machine, or nothing is recorded yet: %w", err)
	}
	return blob.Abandoning(folder), nil
}

// openClaimed returns a region's archive if it is that region's. With errUnclaimed it returns it too.
func openClaimed(ctx context.Context, cluster *config.Cluster, region config.Region, creds Credentials) (blob.Store, ownership.Claim, error) {
	store, err := open(region)
	if err != nil {
		return nil, ownership.Claim{}, err
	}
	c, err := ownership.Read(ctx, store)
	if errors.Is(err, blob.ErrNotFound) {
		return store, c, errUnclaimed
	} else if err != nil {
		return nil, c, err
	}
	return store, c, c.Check(ownership.Owner{Cluster: creds.ClusterID(), Region: region.Name}, cluster)
}

// ConfirmOwner claims an archive for a region on the operator's word: one with no ownership record, a damaged one,
// or another cluster's. It never takes one from another region of this cluster.
func ConfirmOwner(ctx context.Context, cluster *config.Cluster, region config.Region, creds Credentials) (ownership.Claim, error) {
	_, c, err := openClaimed(ctx, cluster, region, creds)
	if c.Cluster == creds.ClusterID() || !errors.Is(err, errUnclaimed) && !errors.Is(err, ownership.ErrRefused) {
		return c, err
	}
	store, err := open(region)
	if err != nil {
		return c, err
	}
	c = ownership.New(ownership.Owner{Cluster: creds.ClusterID(), Region: region.Name})
	c.Used = true
	return c, c.Impose(ctx, store)
}
