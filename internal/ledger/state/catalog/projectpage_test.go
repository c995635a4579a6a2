package catalog

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	statev1 "github.com/pomona-consortium/pomona/api/pomona/state/v1"
	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
)

func TestListOfProjectsFitsAMessageAtTheLimits(t *testing.T) {
	const maxMessageBytes, maxOwnerCount, maxNameLength = 64 << 20, 100, 63
	catalog, owners := newPacedCatalog(t), slices.Repeat([]string{"researcher/" + strings.Repeat("a", maxNameLength)}, maxOwnerCount)
	for number := range MaxProjectCount {
		name := fmt.Sprint("project-", number)
		catalog.projects.Set(name, &statev1.ProjectRecord{Project: &pomonav1.Project{Name: name, Owners: owners}})
	}
	results := []*statev1.ProjectResult{catalog.getGrantWork(&statev1.GetGrantWork{})}
	var listed []*pomonav1.Project
	for query := (&statev1.ListProjects{Paged: true}); len(listed) == 0 || query.AfterName != ""; {
		page := catalog.listProjects(query)
		results, listed, query.AfterName = append(results, page), append(listed, page.Projects...), page.NextAfterName
	}
	for index, result := range results {
		if sizeBytes := proto.Size(result); sizeBytes > maxMessageBytes {
			t.Errorf("result %d has %d bytes, expected at most %d", index, sizeBytes, maxMessageBytes)
		}
	}
	if !slices.EqualFunc(listed, catalog.projects.SelectAll(), func(project *pomonav1.Project, record *statev1.ProjectRecord) bool {
		return project.Name == record.Project.Name && len(project.Owners) == maxOwnerCount
	}) {
		t.Errorf("the pages have %d projects, expected each once and with its owners", len(listed))
	}
}
