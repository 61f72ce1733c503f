package storenode

import (
	"net/http"
	"testing"
)

func TestAStoreRelaysAPeersCopyForPackagersOnly(t *testing.T) {
	c := startCluster(t)
	segment := c.publish(c.sites[:]...)
	via, from := c.sites[0], c.sites[1]
	from.awaitCopy(segment)
	packager := c.client(c.config.Current().Packagers()[0].Name, via.Store)
	defer packager.CloseIdleConnections()
	relay := func(store, path string) answer { return via.send(packager, http.MethodGet, "/relay/"+store+path, nil) }
	path := via.copyPath(segment.Slot) + "?size=1"

	via.expect(http.StatusOK, string(segment.Bytes()), relay(from.Name, path))
	via.expect(http.StatusNotFound, "no such copy", relay(from.Name, via.copyPath(segment.Slot+50)+"?size=1"))
	via.expect(http.StatusBadRequest, "configured names", relay("no-such-store", path))
	via.expect(http.StatusBadRequest, "size=", relay(from.Name, via.copyPath(segment.Slot)))
	via.expect(http.StatusForbidden, "", via.get("/relay/"+from.Name+path))
	from.stop()
	via.expect(http.StatusBadGateway, "", relay(from.Name, path))
}
