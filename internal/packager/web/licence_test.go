package web_test

import (
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestALicenceRequestBringsItsBody(t *testing.T) {
	eachServer(t, nil, func(r *rig) {
		v := r.dial()
		v.send(request("POST", "/licence", "Content-Length: 8") + "key")
		time.Sleep(50 * time.Millisecond) // so that the server reads the body in two pieces
		v.send(" ids.")
		v.expect(http.StatusOK, []byte("got key ids."))
		v.expectEnd()

		v = r.dial()
		v.send(request("POST", "/licence", "Content-Length: 1000000000"))
		v.expect(http.StatusOK, []byte("got "))
	})
}

func TestALicenceRequestBringsItsBodyOverHTTP2(t *testing.T) {
	t.Parallel()
	p := start(t, overTLS, nil).play()
	for sent, want := range map[string]string{"key ids.": "got key ids.", "": "got ", strings.Repeat("x", 3000): "got "} {
		got, err := p.ask("POST", "/licence", iotest.OneByteReader(strings.NewReader(sent)))
		if err != nil || string(got.body) != want {
			t.Errorf("a body of %d bytes: %.40q, %v", len(sent), got.body, err)
		}
	}
}
