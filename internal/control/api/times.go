package api

import (
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// timeKeys are the keys of the plan that hold a time.
var timeKeys = []string{"start", "end", "from", "until", "epoch", "drain_from"}

// respellTimes puts the times of a decoded value into RFC 3339, as the OpenAPI file promises. The plan keeps them as they
// were typed, and so does an export, whose keys are compared as text when it is applied.
func respellTimes(value any) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			respellTimes(item)
		}
	case document.Keys:
		for _, item := range value {
			respellTimes(item)
		}
		for _, key := range timeKeys {
			typed, _ := value[key].(string)
			if _, err := time.Parse(time.RFC3339, typed); typed == "" || err == nil {
				continue
			}
			if t, err := config.ParseTime(typed); err == nil {
				value[key] = t.Format(time.RFC3339Nano)
			}
		}
	}
}
