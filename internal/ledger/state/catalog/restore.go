package catalog

import pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"

// PrepareRestore removes the placement from a backup's catalog, so that the restored cluster stores its own. It returns
// the policies in order of ID, and the nodes of the removed placement.
func (catalog *Catalog) PrepareRestore() (policies []*pomonav1.Policy, lostNodes []*pomonav1.LedgerNode) {
	for _, created := range catalog.record.Policies {
		policies = append(policies, created.Policy)
	}
	lostNodes, catalog.record.Placement = catalog.record.Placement.GetNodes(), nil
	catalog.saveRecord()
	return policies, lostNodes
}
