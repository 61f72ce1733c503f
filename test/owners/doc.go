// Package owners tests a region of several packagers, with real processes: what crosses the wide area,
// and what viewers see when a channel's owners fail.
package owners
