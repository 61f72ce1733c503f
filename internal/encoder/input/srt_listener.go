package input

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"

	srt "github.com/datarhei/gosrt"
	"golang.org/x/sys/unix"
)

// SRTListener takes callers of any version of SRT since 1.0, through a proxy.
type SRTListener struct {
	listener srt.Listener
	through  *proxy
	unwatch  func() bool
}

// ListenSRT returns a listener whose Accept fails once ctx ends. refused is told why of each caller that never gets that far.
func ListenSRT(ctx context.Context, hostPort string, options srt.Config, refused func(error)) (*SRTListener, error) {
	options.ListenerControl, options.Logger = prepareListener, refusals{srt.NewLogger(nil), refused}
	address, err := net.ResolveUDPAddr("udp", hostPort)
	if err != nil {
		return nil, err
	}
	listener, err := srt.Listen("srt", loopback.String(), options)
	if err != nil {
		return nil, err
	}
	through, err := startProxy(address, listener.Addr().(*net.UDPAddr), options, false)
	if err != nil {
		listener.Close()
		return nil, err
	}
	return &SRTListener{listener, through, context.AfterFunc(ctx, listener.Close)}, nil
}

// Accept returns the next caller's request, and its address.
func (l *SRTListener) Accept() (request srt.ConnRequest, from string, err error) {
	if request, err = l.listener.Accept2(); err != nil {
		return nil, "", err
	}
	return request, l.through.callerAt(request.RemoteAddr()), nil
}

// Close ends every connection too.
func (l *SRTListener) Close() {
	l.unwatch()
	l.listener.Close()
	l.through.close()
}

// DrainSRT gives take what a connection brings, as Subscribe does, until that fails or ctx ends. It closes the connection.
func DrainSRT(ctx context.Context, conn srt.Conn, take func([]byte)) error {
	return drain(ctx, &srtDatagrams{Conn: conn}, take)
}

// refusals learns of the callers that gosrt turns away by itself, which it tells only to its log.
type refusals struct {
	srt.Logger
	tell func(error)
}

func (r refusals) Print(topic string, _ uint32, _ int, message func() string) {
	if topic != "handshake:recv:error" {
		return
	}
	cause := message()
	if strings.Contains(cause, "required flags") {
		cause = "it must use SRT's live mode, with tsbpd on"
	}
	r.tell(errors.New(cause))
}

// prepareListener undoes gosrt's SO_REUSEADDR, with which a second listener would bind silently and take the first one's senders.
func prepareListener(_, _ string, conn syscall.RawConn) error {
	var err error
	failure := conn.Control(func(fd uintptr) {
		err = errors.Join(
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR, 0),
			unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBuffer))
	})
	return errors.Join(failure, err)
}
