package inline

import "testing"

func TestNoBodyIsSentOnAConnectionThatTheServerHasClosed(t *testing.T) {
	c := saying(t, ok, false)
	c.expect(nil, "ok", 1)
	eventually(t, c.idleConns()[0].plain.HungUp)
	c.expect([]byte("body"), "ok", 2)
}
