package blob

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// missingHeader tells a missing object from a 404 that a proxy or an older server made.
const missingHeader = "Lockstep-Missing"

// Handler lets a Remote read from r. It checks no credential.
func Handler(r Reader) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /archive/v1/objects/{key...}", func(w http.ResponseWriter, req *http.Request) {
		offset, badOffset := number(req, "offset", 0)
		length, badLength := number(req, "length", 1)
		if err := errors.Join(checkKey(req.PathValue("key")), badOffset, badLength); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		body, err := r.Get(req.Context(), req.PathValue("key"), offset, length)
		if err != nil {
			fail(w, err)
			return
		}
		defer func() { _ = body.Close() }()
		w.Header().Set("Content-Type", "application/octet-stream")
		if _, err := io.Copy(w, body); err != nil {
			panic(http.ErrAbortHandler) // so that the reader does not take it for the object's end
		}
	})
	mux.HandleFunc("GET /archive/v1/keys/{dir...}", func(w http.ResponseWriter, req *http.Request) {
		limit, badLimit := number(req, "limit", 1)
		if err := errors.Join(checkKey(req.PathValue("dir")), badLimit); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		keys, err := r.List(req.Context(), req.PathValue("dir"), req.FormValue("after"), int(min(limit, MaxList)))
		if err != nil {
			fail(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(keys) // the reader has gone
	})
	return mux
}

func number(req *http.Request, name string, least int64) (int64, error) {
	n, err := strconv.ParseInt(req.FormValue(name), 10, 48)
	if err != nil || n < least {
		return 0, fmt.Errorf("%s must be a whole number from %d to 2^47", name, least)
	}
	return n, nil
}

func fail(w http.ResponseWriter, err error) {
	status := http.StatusServiceUnavailable
	if errors.Is(err, ErrNotFound) {
		w.Header().Set(missingHeader, "1")
		status = http.StatusNotFound
	}
	http.Error(w, err.Error(), status)
}

// Remote reads the store behind a Handler.
type Remote struct {
	Client *http.Client
	URL    string // scheme and host
}

// Get implements Reader.
func (r Remote) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	body, err := r.get(ctx, "objects/"+key, url.Values{"offset": {fmt.Sprint(offset)}, "length": {fmt.Sprint(length)}})
	if err != nil {
		return nil, err
	}
	return &rangeBody{body, length}, nil
}

// rangeBody reads on to the answer's end once it has given all that was asked for. Its readers stop at their last byte,
// and a connection that is left short of the end is closed, so that each object would cost a handshake and a slow start.
type rangeBody struct {
	io.ReadCloser
	left int64
}

func (b *rangeBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.left -= int64(n); b.left == 0 && err == nil {
		_, _ = io.CopyN(io.Discard, b.ReadCloser, 1) // a failure costs only the connection
	}
	return n, err
}

// List implements Reader.
func (r Remote) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	body, err := r.get(ctx, "keys/"+dir, url.Values{"after": {after}, "limit": {fmt.Sprint(limit)}})
	if err != nil {
		return nil, err
	}
	defer func() { _ = body.Close() }()
	var keys []string
	if err := json.NewDecoder(io.LimitReader(body, MaxList<<10)).Decode(&keys); err != nil {
		return nil, fmt.Errorf("listing %s: %w", dir, err)
	}
	return keys, nil
}

func (r Remote) get(ctx context.Context, path string, query url.Values) (io.ReadCloser, error) {
	target := url.URL{Path: "/archive/v1/" + path, RawQuery: query.Encode()}
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, r.URL+target.String(), nil)
	if err != nil {
		return nil, err
	}
	resp, err := r.Client.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return resp.Body, nil
	}
	defer func() { _ = resp.Body.Close() }()
	why, _ := io.ReadAll(io.LimitReader(resp.Body, 512)) // the status says enough without it
	if resp.Header.Get(missingHeader) != "" {
		return nil, fmt.Errorf("%s: %w", path, ErrNotFound)
	}
	return nil, fmt.Errorf("%s: %s: %s", path, resp.Status, strings.TrimSpace(string(why)))
}
