// Package venue holds the system tests in which real ffmpegs push to a cluster's gateways.
package venue
