// Package alerts tests deploy/prometheus with a real Prometheus and promtool, and that logs stay quiet.
package alerts
