package blob

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"lockstep/internal/plan/config"
)

func entriesOf(keys ...string) (entries string) {
	for _, key := range keys {
		entries += "<Contents><Key>" + key + "</Key><Size>1</Size></Contents>"
	}
	return entries
}

func TestOnlyPlainKeysAreLiftedAndNeverTheLast(t *testing.T) {
	for listing, want := range map[string][]string{
		entriesOf("a", "b", "c"):        {"a", "b"},
		entriesOf("a", "b%20", "c", ""): {"a"},
		entriesOf("a&amp;", "b"):        nil,
	} {
		if keys, _ := liftKeys([]byte(listing)); !slices.Equal(keys, want) {
			t.Errorf("%q were lifted from %s", keys, listing)
		}
	}
}

func TestAListingIsWholeAndInOrderOverShortPages(t *testing.T) {
	const more = "<IsTruncated>true</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"
	pages := map[string]string{
		"":  fmt.Sprintf(more, "2") + entriesOf("d/", "d/a", "d/b+c", "d/d"),
		"2": fmt.Sprintf(more, "3"),
		"3": entriesOf("d/e", "d/f", "d/g"),
	}
	store := mockBucket(t, config.S3{Region: "here"}, func(w http.ResponseWriter, r *http.Request) {
		page := pages[r.FormValue("continuation-token")]
		if r.FormValue("start-after") == "cut" {
			_, _ = fmt.Fprint(w, "<ListBucketResult>", page)
			return
		}
		_, _ = fmt.Fprint(w, "<ListBucketResult><EncodingType>url</EncodingType>", page, "</ListBucketResult>")
	})
	all := []string{"d/a", "d/b c", "d/d", "d/e", "d/f", "d/g"}
	for limit := 1; limit <= len(all)+1; limit++ {
		if keys, err := store.List(t.Context(), "d", "", limit); err != nil || !slices.Equal(keys, all[:min(limit, len(all))]) {
			t.Errorf("up to %d keys are %q, %v", limit, keys, err)
		}
	}
	if keys, err := store.List(t.Context(), "d", "cut", 1); err == nil {
		t.Errorf("an answer that was cut off gave %q", keys)
	}
}

// FuzzLiftKeys demands that a listing has the same keys, whatever they and its tags hold, and that one which is cut off still fails.
func FuzzLiftKeys(f *testing.F) {
	f.Add("a/b", "</Key></Contents>", false, uint(0))
	f.Add("<Contents><Key>", `"0"`, true, uint(0))
	f.Add("a", "b", false, uint(30))
	f.Fuzz(func(t *testing.T, key, tag string, indented bool, cut uint) {
		type entry struct{ Key, ETag string }
		type result struct{ Contents []entry }
		withKeysOf := func(keys []string, listing []byte) []string {
			var r result
			if xml.Unmarshal(listing, &r) != nil {
				return nil
			}
			for _, e := range r.Contents {
				keys = append(keys, e.Key)
			}
			return keys
		}
		listing, err := xml.MarshalIndent(result{[]entry{{key, tag}, {tag, key}, {"z", tag}}}, "", map[bool]string{true: " "}[indented])
		must(t, err)
		listing = listing[:uint(len(listing))-cut%uint(len(listing))]
		if got, want := withKeysOf(liftKeys(listing)), withKeysOf(nil, listing); !slices.Equal(got, want) {
			t.Errorf("%s gives %q and not %q", listing, got, want)
		}
	})
}
