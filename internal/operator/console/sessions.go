package console

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"lockstep/internal/transport/pki"
)

const (
	// sessionIdle is how long a session outlasts its last request.
	sessionIdle = 12 * time.Hour
	// maxSessions is how many browsers one user may be signed in at. One more ends the session that has been idle longest.
	maxSessions = 64
)

// user is whom the console acts for.
type user struct {
	Name     string   `json:"name"`
	Role     pki.Role `json:"role"`
	SignedIn bool     `json:"signed_in"`

	creds *pki.Credentials
	api   apiClient
}

type userHandler func(http.ResponseWriter, *http.Request, *user)

// sessions has the credentials of the users who are signed in, in memory only. A page names its session by a token in the
// Authorization header. A cookie would not do: a browser sends it to every port of the host, and with other pages' requests.
type sessions struct {
	mu   sync.Mutex
	open map[tokenHash]*session
}

// tokenHash stands for a token, so that the time that a lookup takes gives none away.
type tokenHash [sha256.Size]byte

func hashOf(token string) tokenHash { return sha256.Sum256([]byte(token)) }

type session struct {
	*user
	hash tokenHash
	used time.Time
}

// begin returns the token of a new session.
func (s *sessions) begin(u *user, now time.Time) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := slices.DeleteFunc(slices.Collect(maps.Values(s.open)), func(other *session) bool { return other.Name != u.Name })
	if len(own) >= maxSessions {
		idlest := slices.MinFunc(own, func(a, b *session) int { return a.used.Compare(b.used) })
		delete(s.open, idlest.hash)
	}
	if s.open == nil {
		s.open = map[tokenHash]*session{}
	}
	token := rand.Text()
	s.open[hashOf(token)] = &session{u, hashOf(token), now}
	return token
}

// use returns a token's user, or nil.
func (s *sessions) use(token string, now time.Time) *user {
	s.mu.Lock()
	defer s.mu.Unlock()
	found := s.open[hashOf(token)]
	if found == nil {
		return nil
	}
	found.used = now
	return found.user
}

func (s *sessions) end(token string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, hashOf(token))
}

func (s *sessions) endIdle(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.open, func(_ tokenHash, open *session) bool { return now.Sub(open.used) > sessionIdle })
}

func tokenOf(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

// signIn takes the text of a user's NAME.pem, and answers with a session's token.
func (c *Console) signIn(w http.ResponseWriter, r *http.Request) {
	text, err := io.ReadAll(r.Body)
	if err != nil {
		http.Error(w, "this file is too large to be a credential", http.StatusRequestEntityTooLarge)
		return
	}
	creds, err := c.Credentials.OfUser(text)
	if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	who := creds.Identity()
	slog.Info("a user signed in to the console", "user", who.Name, "role", who.Role, "from", r.RemoteAddr)
	c.sessions.end(tokenOf(r))
	token := c.sessions.begin(&user{Name: who.Name, Role: who.Role, SignedIn: true, creds: creds}, time.Now())
	reply(w, map[string]string{"token": token})
}

func (c *Console) signOut(w http.ResponseWriter, r *http.Request) {
	c.sessions.end(tokenOf(r))
	w.WriteHeader(http.StatusNoContent)
}

// userOf returns who sent a request. One whose session has ended is never taken for the guest, who may be allowed more.
func (c *Console) userOf(r *http.Request) (*user, error) {
	token := tokenOf(r)
	switch {
	case token == "" && c.guest != nil:
		return c.guest, nil
	case token == "":
		return nil, errors.New("sign in first")
	}
	u := c.sessions.use(token, time.Now())
	if u == nil {
		return nil, errors.New("your session has ended")
	}
	return u, c.Credentials.CheckUser(u.creds)
}

// forUsers admits those who have a role, or one that includes it.
func (c *Console) forUsers(least pki.Role, serve userHandler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		u, err := c.userOf(r)
		switch {
		case err != nil:
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, err.Error(), http.StatusUnauthorized)
		case u.Role.Includes(least):
			serve(w, r, u)
		case u.SignedIn:
			http.Error(w, u.creds.Identity().Needs(least).Error(), http.StatusForbidden)
		default:
			http.Error(w, "sign in to do this", http.StatusForbidden)
		}
	}
}
