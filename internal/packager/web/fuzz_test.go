package web

import (
	"bufio"
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
)

// FuzzParse holds Parse against net/http. Either may refuse what the other takes, but if both take a
// request they agree on where it ends, what it asks and whether another may follow it.
func FuzzParse(f *testing.F) {
	for _, seed := range []string{
		"GET /live/a/b/media.m3u8?_HLS_msn=4 HTTP/1.1\r\nHost: a\r\nAccept-Encoding: gzip\r\n\r\nGET",
		"\r\nHEAD http://a/b?c HTTP/1.0\nConnection: Keep-Alive\nRange: bytes=1-\nrange: 2\n\n",
		"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\nIf-None-Match: \"a\"\r\n\r\nabc",
		"POST /a/licence HTTP/1.1\r\nHost: a\r\nContent-Length: 3\r\n\r\nabc",
		"GET / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\nConnection: x, close\r\n\r\n0\r\n\r\n",
		"OPTIONS * HTTP/1.1\r\nHost: a\r\nA: b\r\n c\r\n\r\n",
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var ours, again Request
		parsed := Parse(input, &ours)
		if parsed.Length == 0 {
			if parsed.Refusal == nil && len(input) >= MaxHead {
				t.Fatal("it waits for more than MaxHead")
			}
			return
		}
		if early := Parse(input[:parsed.Length-1], &again); early != (Parsed{}) {
			t.Fatalf("all but the last byte gives %+v", early)
		}
		source := bytes.NewReader(bytes.TrimLeft(input, "\r\n"))
		in := bufio.NewReader(source)
		theirs, err := http.ReadRequest(in)
		if err != nil {
			// A URL that net/http dislikes names nothing here. Any other doubt must end the connection.
			if badURL := new(url.Error); !errors.As(err, &badURL) && parsed.Connection != "close" {
				t.Fatalf("the connection stays open after what net/http refuses: %v", err)
			}
			return
		}
		if length := len(input) - source.Len() - in.Buffered(); length != parsed.Length {
			t.Fatalf("the head has %d bytes, and %d for net/http", parsed.Length, length)
		}
		if (theirs.ContentLength != 0 || theirs.Close) && parsed.Connection != "close" {
			t.Fatal("the connection stays open")
		}
		want := requestOf(theirs)
		if ours.Method > Head {
			want.Path, want.Query = ours.Path, ours.Query
		}
		path, _ := url.PathUnescape(string(ours.Path))
		wantPath, _ := url.PathUnescape(string(want.Path))
		if path != wantPath || !bytes.Equal(ours.Query, want.Query) || ours.Conditions != want.Conditions ||
			ours.Gzip != want.Gzip || ours.SharedFor != want.SharedFor {
			t.Fatalf("got %+v, and from net/http %+v", ours, want)
		}
	})
}

// FuzzRange holds single ranges against net/http's.
func FuzzRange(f *testing.F) {
	for _, seed := range []string{"0-0", "3-", "-4", "5-2", "9-99", "10-", "-0", "1-2,4-5"} {
		f.Add(seed, uint8(10))
	}
	f.Fuzz(func(t *testing.T, spec string, size uint8) {
		body := make([]byte, int(size)+1)
		for i := range body {
			body[i] = byte(i)
		}
		var ours Reply
		ours.Prepare(&Conditions{Range: "bytes=" + spec}, &Response{Status: http.StatusOK, Body: body})
		if ours.Length != len(ours.Body) || !bytes.HasPrefix(body[ours.Offset:], ours.Body) {
			t.Fatalf("the reply is not a part of the body: %+v", ours)
		}
		if ours.Status != http.StatusPartialContent || len(spec) > 18 { // net/http refuses what overflows
			return
		}
		in, theirs := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
		in.Header.Set("Range", "bytes="+spec)
		http.ServeContent(theirs, in, "", time.Time{}, bytes.NewReader(body))
		head := string(ours.AppendHead(nil, nil, ""))
		if !bytes.Equal(ours.Body, theirs.Body.Bytes()) || !strings.Contains(head, "Content-Range: "+theirs.Header().Get("Content-Range")+"\r\n") {
			t.Fatalf("got %s%v, and from net/http %v %v", head, ours.Body, theirs.Header(), theirs.Body.Bytes())
		}
	})
}
