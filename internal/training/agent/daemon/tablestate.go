package daemon

import (
	"cmp"
	"context"
	"fmt"
	"reflect"
	"time"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/net/apierror"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/training/table"
)

// tablePollInterval bounds how long a study keeps the rows of a table that has changed.
const tablePollInterval = time.Second

// tableState is what a study's rows depend on, besides the study.
type tableState struct {
	registration table.Registration
	version      table.Version
}

func (daemon *daemon) readTableState(name string) (state tableState, err error) {
	if state.registration, err = daemon.tables.Get(name); err == nil {
		state.version, err = state.registration.Stat()
	}
	return state, err
}

// checkTable returns the state of a study's table, if that has the study's columns.
func (daemon *daemon) checkTable(spec *pomonav1.StudySpec) (tableState, error) {
	state, err := daemon.readTableState(spec.GetData().GetTable())
	return state, cmp.Or(daemon.tables.CheckStudy(spec), err)
}

func explainLookupError(tableName string, err error) error {
	if apierror.GetReason(err) == apierror.UnknownPatient {
		return fmt.Errorf("table %q has a patient whom this hospital has not enrolled: 'pomona patients import' enrolls them", tableName)
	}
	return fmt.Errorf("look up the patients of table %q: %w", tableName, err)
}

// watchTable calls reportChange once the table differs from state, unless ctx ends first. It returns after the first
// comparison, which finds a change during the table's load.
func (daemon *daemon) watchTable(ctx context.Context, state tableState, reportChange func()) {
	checkForChange := func() bool {
		latest, _ := daemon.readTableState(state.registration.Name)
		hasChanged := !reflect.DeepEqual(latest, state)
		if hasChanged {
			reportChange()
		}
		return hasChanged
	}
	if !checkForChange() {
		go func() {
			for transport.Sleep(ctx, tablePollInterval) == nil && !checkForChange() {
			}
		}()
	}
}
