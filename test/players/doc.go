// Package players tests real players, and the console, in Chromium. Run npm ci here first.
package players
