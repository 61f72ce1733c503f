package controlnode_test

import (
	"net/http"
	"testing"
	"time"

	"lockstep/internal/control/api"
	"lockstep/internal/transport/mtls"
	"lockstep/internal/transport/pki"
)

func TestAMemberWhoseClockIsWrongTakesTheOthersTime(t *testing.T) {
	c := start(t)
	c.stop("a")
	c.clocks.Store("a", func() time.Time { return time.Now().Add(time.Hour) })
	c.start("a")
	admin := c.credentials(pki.OperatorName).Client("a")
	await(t, "a gives the true time", func() bool {
		var answer api.Blackouts
		err := mtls.Call(t.Context(), admin, http.MethodGet, "https://"+c.known.Store("a").Address+"/v1/channels/news/blackouts", nil, &answer)
		return err == nil && time.Since(answer.Now).Abs() < time.Minute
	})
}
