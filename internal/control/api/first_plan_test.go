package api

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallToANewClusterWaitsForItsFirstPlan(t *testing.T) {
	for request, call := range map[string]struct {
		body   string
		status int
	}{
		"GET /v1/channels/news":  {"", http.StatusOK},
		"PUT /v1/channels/match": {`{"ladder": "hd"}`, http.StatusCreated},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newBlankCluster(t)
			began := time.Now()
			c.admin().refused(http.StatusServiceUnavailable, "no plan yet", request, call.body)
			if took := time.Since(began); took > 5*time.Second {
				t.Errorf("%s was refused after %v", request, took)
			}
			time.AfterFunc(time.Second, func() { c.seed(planText(1, "")) })
			c.admin().elsewhere().expect(call.status, request, call.body)
		})
	}
}
