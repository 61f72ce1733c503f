// Package alerts tests deploy/prometheus and deploy/grafana with a real Prometheus and promtool, and that logs stay quiet.
package alerts
