package gatewaynode

import (
	"testing"
	"testing/synctest"
	"time"

	"lockstep/internal/encoder/gateway"
)

func TestALostGatewayIsNoSilenceUntilItIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const patience = time.Minute
		c, lost, other := NewClient(nil), new(watch), new(watch)
		c.watches = map[peer]*watch{{name: "a"}: lost, {name: "b"}: other}
		c.hear(t.Context(), lost, []gateway.Notice{{ID: "push", Key: school.Key, Age: time.Second}})
		for _, step := range []struct {
			after            time.Duration
			arrives, mayMiss bool
		}{{time.Second, true, false}, {3 * time.Second, false, true}, {55 * time.Second, false, true}, {time.Second, false, false}} {
			time.Sleep(step.after)
			c.hear(t.Context(), other, nil)
			if _, arrives := c.Arrives(school.Key); arrives != step.arrives || c.MayMiss(patience) != step.mayMiss {
				t.Errorf("after %v it is not %+v", time.Since(lost.heardAt), step)
			}
		}
	})
}

func TestAPushIsAsOldAsItsOpeningBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, w := NewClient(nil), new(watch)
		c.watches = map[peer]*watch{{name: "a"}: w}
		c.hear(t.Context(), w, []gateway.Notice{{ID: "push", Key: school.Key, Age: 1}})
		time.Sleep(time.Second)
		if age, arrives := c.Arrives(school.Key); arrives {
			t.Errorf("by a notice from before its burst, it is %v old", age)
		}
		c.hear(t.Context(), w, []gateway.Notice{{ID: "push", Key: school.Key, Age: time.Second, Ahead: 4 * time.Second}})
		if age, _ := c.Arrives(school.Key); age != 5*time.Second {
			t.Errorf("it is %v old", age)
		}
	})
}
