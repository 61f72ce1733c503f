package input

import (
	"context"
	"errors"
	"net/url"

	srt "github.com/datarhei/gosrt"
)

// readSRT calls the sender, or with mode=listener waits for it. It returns when that one connection ends.
func readSRT(ctx context.Context, u *url.URL, take func([]byte)) error {
	options := srt.DefaultConfig()
	if err := options.UnmarshalQuery(u.RawQuery); err != nil {
		return err
	}
	switch u.Query().Get("mode") {
	case "", "caller":
		conn, err := srt.Dial("srt", u.Host, options)
		if err != nil {
			return err
		}
		return drain(ctx, conn, take)
	case "listener":
		listener, err := srt.Listen("srt", u.Host, options)
		if err != nil {
			return err
		}
		defer listener.Close()
		defer context.AfterFunc(ctx, listener.Close)()
		conn, err := accept(listener, options.Passphrase)
		if err != nil {
			return err
		}
		return drain(ctx, conn, take)
	}
	return errors.New("the mode is caller or listener")
}

// accept returns the first caller that has the passphrase, if there is one.
func accept(listener srt.Listener, passphrase string) (srt.Conn, error) {
	for {
		request, err := listener.Accept2()
		switch {
		case err != nil:
			return nil, err
		case request.IsEncrypted() != (passphrase != ""):
			request.Reject(srt.REJ_UNSECURE)
		case passphrase != "" && request.SetPassphrase(passphrase) != nil:
			request.Reject(srt.REJ_BADSECRET)
		default:
			return request.Accept()
		}
	}
}
