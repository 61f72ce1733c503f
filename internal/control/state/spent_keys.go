package state

import (
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strconv"
	"strings"

	"lockstep/internal/control/follower"
	"lockstep/internal/plan/document"
)

// A receipt that is too old for shares leaves a digest of its key there. A recovery that has the change and not its receipt
// then knows the key, and the API refuses a repeat of the call in place of making it twice.
const (
	spentKeysKind document.Kind = "spent-keys"
	// Each item has the keys of so many revisions, and takes the place of the one spentBlocks before. That is 3 MB at most.
	spentBlockRevisions, spentBlocks = 1024, 256
	// spentMark begins the Key of a receipt of which only that digest is left. No user's name does.
	spentMark = "#"
)

// SpentKey returns the Key of the receipt that a recovery makes of another's digest.
func SpentKey(key string) string {
	if strings.HasPrefix(key, spentMark) {
		return key
	}
	sum := sha256.Sum256([]byte(key))
	return spentMark + base64.RawURLEncoding.EncodeToString(sum[:6])
}

// IsSpentKeys reports whether an item is a block of them.
func IsSpentKeys(item follower.Item) bool {
	kind, _ := document.SplitKey(item.Key)
	return kind == spentKeysKind
}

// addSpentKeys adds the blocks that are news after a revision. A block is shared whole as soon as its first receipt is not,
// so it is usually sent once.
func (s *contents) addSpentKeys(values map[string]Revised[any], after uint64) {
	r := &s.receipts
	leftBefore, left := r.firstShared(r.countAt(after)), r.firstShared(len(r.inOrder))
	for next := max(leftBefore-1, 0); next < left; {
		block := r.inOrder[next].Revision / spentBlockRevisions
		from, to := r.countAt(max(block*spentBlockRevisions, 1)-1), r.countAt((block+1)*spentBlockRevisions-1)
		if last := r.inOrder[to-1].Revision; from >= leftBefore || last > after {
			keys := make([]string, 0, to-from)
			for _, receipt := range r.inOrder[from:to] {
				keys = append(keys, SpentKey(receipt.Key))
			}
			values[document.Key(spentKeysKind, strconv.FormatUint(block%spentBlocks, 10))] = Revised[any]{keys, last}
		}
		next = to
	}
}

// spentReceipts returns one, dated since, for each key in the blocks that are newer, but for those whose own receipts are among the items.
// They are the newest that there is room for, oldest first, so that the log goes on forgetting keys in the order of their calls.
func spentReceipts(items []follower.Item, since uint64, room int) (spent []*Receipt, err error) {
	known := map[string]bool{}
	for _, item := range items {
		if _, key := document.SplitKey(item.Key); IsReceipt(item) && len(item.Value) > 0 {
			known[SpentKey(key)] = true
		}
	}
	for _, item := range slices.Backward(items) {
		if err != nil || !IsSpentKeys(item) || item.Revision <= since {
			continue
		}
		err = decodeItem(item, func(keys *[]string) {
			for _, key := range slices.Backward(*keys) {
				if !known[key] && len(spent) < room {
					known[key], spent = true, append(spent, &Receipt{Key: key, Revision: since})
				}
			}
		})
	}
	slices.Reverse(spent)
	return spent, err
}
