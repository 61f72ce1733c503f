package spread

// Each place has an ownership record of its own, and the archive's id is a hash of theirs. So the archive is unclaimed
// while any place is, and has another id once one has been wiped and claimed again. Packagers that race need not agree on anything:
// each place goes to whoever is first there.

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"lockstep/internal/archive/blob"
	"lockstep/internal/archive/object"
	"lockstep/internal/archive/ownership"
	"lockstep/internal/plan/config"
)

// placeClaim is one place's ownership record.
type placeClaim struct {
	ownership.Claim
	// Former is the region's last name, so that a rename which has reached only some places is not taken for a second owner.
	Former string `json:"former,omitzero"`
}

// readClaims returns each place's record, which is nil if it has none. If one is damaged, it still returns the others.
func (s store) readClaims(ctx context.Context) (claims []*placeClaim, damage, err error) {
	copies, err := s.readEach(ctx, ownership.ClaimKey)
	claims = make([]*placeClaim, len(s))
	for i, text := range copies {
		var c placeClaim
		if text == nil {
			continue
		} else if json.Unmarshal(text, &c) != nil || c.ID == 0 {
			damage = fmt.Errorf("%s in place %d of %d: %w", ownership.ClaimKey, i+1, len(s), object.ErrDamaged)
			continue
		}
		claims[i] = &c
	}
	return claims, damage, err
}

// ownerOf returns whose the claimed places are, or an error if they are not all one region's. It is not ErrRefused, which
// an operator could overrule: that would take a place from another region.
func ownerOf(claims []*placeClaim) (owner ownership.Owner, err error) {
	claimed := slices.DeleteFunc(slices.Clone(claims), func(c *placeClaim) bool { return c == nil })
	for _, candidate := range claimed {
		isAnothers := func(c *placeClaim) bool {
			return c.Cluster != candidate.Cluster || c.Region != candidate.Region && c.Former != candidate.Region
		}
		if !slices.ContainsFunc(claimed, isAnothers) {
			return candidate.Owner, nil
		}
		other := claimed[slices.IndexFunc(claimed, isAnothers)]
		err = errTwoOwners(candidate.Owner, other.Owner)
	}
	return owner, err
}

func errTwoOwners(a, b ownership.Owner) error {
	return fmt.Errorf("one of the archive's places belongs to region %s of cluster %s, and another to region %s of cluster %s; check what is mounted",
		a.Region, a.Cluster, b.Region, b.Cluster)
}

// combine returns the record of the whole archive. All but its id is that of the place which was claimed last.
func combine(claims []*placeClaim) (whole ownership.Claim, err error) {
	owner, err := ownerOf(claims)
	if err != nil {
		return whole, err
	}
	if i := slices.Index(claims, nil); i >= 0 {
		return whole, fmt.Errorf("%s in place %d of %d: %w", ownership.ClaimKey, i+1, len(claims), blob.ErrNotFound)
	}
	ids := ""
	for _, c := range claims {
		ids += c.ID.String()
		if whole.ID == 0 || c.Staked > whole.Staked {
			whole = c.Claim
		}
	}
	whole.ID, whole.Owner = ownership.ID(config.NameID(ids)|1), owner
	return whole, nil
}

func (s store) readClaim(ctx context.Context) ([]byte, error) {
	claims, damage, err := s.readClaims(ctx)
	if err != nil {
		return nil, err
	} else if damage != nil {
		return nil, damage
	}
	whole, err := combine(claims)
	if err != nil {
		return nil, err
	}
	return json.Marshal(whole)
}

// stake claims the places that are unclaimed, unless the others are somebody else's.
func (s store) stake(ctx context.Context, body io.Reader) error {
	ours, claims, err := s.beginWrite(ctx, body)
	if err != nil {
		return err
	}
	if _, err := ownerOf(append(slices.Clone(claims), &placeClaim{Claim: ours})); err != nil {
		return err
	}
	return s.inEach(func(i int, place blob.Store) error {
		if claims[i] != nil {
			return nil
		}
		return ours.Stake(ctx, place)
	})
}

// impose replaces every place's record. If the archive is to keep its id, as in a rename, each place keeps its own.
func (s store) impose(ctx context.Context, body io.Reader) error {
	ours, claims, err := s.beginWrite(ctx, body)
	if err != nil {
		return err
	}
	whole, _ := combine(claims) // with no whole record there is no id to keep
	return s.inEach(func(i int, place blob.Store) error {
		next := placeClaim{Claim: ours}
		if whole.ID == ours.ID {
			next = placeClaim{claims[i].Claim, whole.Region}
			next.Owner = ours.Owner
		}
		text, err := json.Marshal(next)
		if err != nil {
			return err
		}
		return blob.Write(ctx, place.Replace, ownership.ClaimKey, append(text, '\n'))
	})
}

// beginWrite returns the record that is being written, and those that the places have.
func (s store) beginWrite(ctx context.Context, body io.Reader) (ours ownership.Claim, claims []*placeClaim, err error) {
	if err = json.NewDecoder(io.LimitReader(body, maxNoteBytes)).Decode(&ours); err == nil {
		claims, _, err = s.readClaims(ctx) // a damaged record is in Put's way, and Replace is how it is mended
	}
	return ours, claims, err
}
