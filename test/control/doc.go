// Package control tests the control log with real processes: that the API is linearizable while members fail, and that
// nodes keep their plan through outages, lost disks and recoveries.
package control
