package fault

import (
	"fmt"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/tools/localcluster"
	"github.com/pomona-consortium/pomona/internal/tools/provision"
)

// getZone returns the zone of the item at index, for items that are dealt to the sites in turn. It is empty without sites.
func (injector *Injector) getZone(index int) string {
	return localcluster.Topology{ZoneCount: injector.definition.Sites.GetCount()}.GetZone(index)
}

// placeClients tells the proxy the zone of each hospital, and of each endpoint of the clients that belong to none.
func (injector *Injector) placeClients() {
	for index := range injector.definition.HospitalCount {
		injector.recordFailure(injector.proxy.PlaceEndpoint(identity.FormatHospitalName(index), injector.getZone(index)))
	}
	for site := range injector.definition.Sites.GetCount() {
		injector.recordFailure(injector.proxy.PlaceEndpoint(injector.getOperatorEndpoint(site), injector.getZone(site)))
	}
}

// getOperatorEndpoint returns the proxy's name for the client at index among those that belong to no hospital.
func (injector *Injector) getOperatorEndpoint(index int) string {
	return "operator/" + injector.getZone(index)
}

// parseClientIndex returns N for a name of the form "PREFIX-N", and otherwise 0.
func parseClientIndex(name string) int {
	index, _ := strconv.Atoi(name[strings.LastIndexByte(name, '-')+1:])
	return index
}

// ConfigureArchive puts the archive's locations behind the proxy, so that the delay and the faults of their sites apply.
// The ledger nodes then know each as an S3 bucket. The default is one location for each site. Without sites it does nothing.
func (injector *Injector) ConfigureArchive(options *localcluster.Options) error {
	if injector.definition.Sites == nil {
		return nil
	}
	locations := options.ArchiveLocations
	if len(locations) == 0 {
		for site := range injector.definition.Sites.Count {
			locations = append(locations, filepath.Join(options.Directory, fmt.Sprintf("%s-%d", provision.ArchiveDirectoryName, site)))
		}
	}
	options.ArchiveLocations = nil
	for index, location := range locations {
		bucket := fmt.Sprintf("archive-%d", index)
		injector.recordFailure(injector.proxy.PlaceEndpoint(bucket, injector.getZone(index)))
		injector.recordFailure(injector.proxy.AddBucket(bucket, location))
		injector.buckets, options.ArchiveLocations = append(injector.buckets, bucket), append(options.ArchiveLocations, "s3://"+bucket)
	}
	return injector.joinFailures()
}

// listBucketVariables returns the environment in which a ledger node reaches the buckets at its proxy.
func listBucketVariables(proxyURL *url.URL) []string {
	return []string{
		"AWS_ENDPOINT_URL=" + proxyURL.String(), "AWS_REGION=bench",
		"AWS_ACCESS_KEY_ID=bench", "AWS_SECRET_ACCESS_KEY=bench", "AWS_SESSION_TOKEN=",
	}
}

// findSite returns a site's ledger nodes, aggregators and archive locations.
func (injector *Injector) findSite(site int) target {
	zone := injector.getZone(site)
	found := target{nodes: injector.filterNodes(func(node *node) bool {
		return node.Zone == zone && slices.Contains([]identity.Role{identity.RoleLedger, identity.RoleAggregator}, node.Principal.Role)
	})}
	for index, bucket := range injector.buckets {
		if injector.getZone(index) == zone {
			found.simulatedEndpoints = append(found.simulatedEndpoints, bucket)
		}
	}
	return found
}
