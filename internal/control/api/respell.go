package api

import (
	"strconv"
	"strings"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/plan/document"
)

// respellings has, for the keys of the plan that may be typed as text, what gives the type that the OpenAPI file promises.
var respellings = map[string]func(string) (any, bool){
	"start": asTime, "end": asTime, "from": asTime, "until": asTime, "epoch": asTime, "drain_from": asTime,
	"external": asFlag, "slate": asFlag, "copy": asFlag, "conceal": asFlag, "start_with_push": asFlag, "drain": asFlag, "member": asFlag, "tiebreaker": asFlag, "manual_placement": asFlag, "spread_epochs": asFlag,
	"priority": asInteger, "rebooked": asInteger, "program": asInteger, "width": asInteger, "height": asInteger,
}

// respell applies those to a decoded value. The plan keeps values as they were typed, and so does an export, whose keys
// are compared as text when it is applied.
func respell(value any) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			respell(item)
		}
	case document.Keys:
		for key, item := range value {
			respell(item)
			if typed, isText := item.(string); isText && respellings[key] != nil {
				if meant, ok := respellings[key](typed); ok {
					value[key] = meant
				}
			}
		}
	}
}

func asTime(typed string) (any, bool) {
	if _, err := time.Parse(time.RFC3339, typed); err == nil {
		return typed, true
	}
	t, err := config.ParseTime(typed)
	return t.Format(time.RFC3339Nano), err == nil
}

func asFlag(typed string) (any, bool) {
	isTrue := strings.EqualFold(typed, "true")
	return isTrue, isTrue || strings.EqualFold(typed, "false")
}

func asInteger(typed string) (any, bool) {
	n, err := strconv.ParseInt(typed, 10, 64)
	return n, err == nil
}
