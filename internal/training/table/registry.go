package table

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/ops/config"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
	"github.com/pomona-consortium/pomona/internal/study/statistics"
)

const (
	formatVersion        = 1
	fileSuffix           = ".toml"
	maxRegistrationBytes = 1 << 20
)

// ErrNotRegistered reports a name that no table has.
var ErrNotRegistered = errors.New("is not registered")

var fileNamePattern = regexp.MustCompile(`^[\p{Ll}\p{Lo}\p{Nd}_]+\.toml$`)

// registrationFile is the durable format of tables/NAME.toml.
type registrationFile struct {
	FormatVersion int `toml:"format_version"`
	Registration
}

// Registry holds an agent's registrations, one file each. Every call reads them again, so a running agent needs no restart.
type Registry struct{ directory string }

// NewRegistry returns the registry in an agent's data_directory.
func NewRegistry(dataDirectory string) *Registry {
	return &Registry{filepath.Join(dataDirectory, "tables")}
}

func (registry *Registry) getPath(name string) (string, error) {
	return filepath.Join(registry.directory, name+fileSuffix), dataframe.ValidateName("the table's name", name)
}

// Register stores a registration, and replaces any of the same name. It does not read the table.
func (registry *Registry) Register(name string, registration Registration) error {
	path, err := registry.getPath(name)
	if err = errors.Join(err, registration.Validate()); err != nil {
		return err
	}
	encoded, err := toml.Marshal(registrationFile{formatVersion, registration})
	if err != nil {
		return err
	}
	if err := config.CreatePrivateDirectory(registry.directory); err != nil {
		return err
	}
	return config.WriteSyncedFile(path, encoded, 0o600)
}

// Get returns a registration, or an error that wraps ErrNotRegistered.
func (registry *Registry) Get(name string) (Registration, error) {
	path, err := registry.getPath(name)
	if err != nil {
		return Registration{}, err
	}
	registration, err := config.ParseFile(path, maxRegistrationBytes, parseRegistration)
	registration.Name = name
	return registration, explainMissingFile(name, err)
}

func parseRegistration(encoded []byte) (Registration, error) {
	var file registrationFile
	if err := config.DecodeTOML(encoded, &file); err != nil {
		return Registration{}, err
	}
	if file.FormatVersion != formatVersion {
		return Registration{}, fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, formatVersion)
	}
	return file.Registration, file.Validate()
}

func explainMissingFile(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("table %q %w: see 'pomona agent table register --help'", name, ErrNotRegistered)
	}
	return err
}

// CheckStudy returns an error if the table of a valid specification is not registered, lacks a column, or has a type that an
// expression or a statistic cannot use. It reads no row, and returns nil for a study without data.
func (registry *Registry) CheckStudy(spec *pomonav1.StudySpec) error {
	data := spec.GetData()
	if data == nil {
		return nil
	}
	registration, err := registry.Get(data.Table)
	if err != nil {
		return err
	}
	if err := registration.CheckData(data); err != nil {
		return err
	}
	if err := statistics.NewLayout(spec).CheckColumns(registration.Columns); err != nil {
		return fmt.Errorf("with the column types of table %q, %w", data.Table, err)
	}
	return nil
}

// List returns the registrations in order of name.
func (registry *Registry) List() ([]Registration, error) {
	fileNames, err := config.ListNames(registry.directory, fileNamePattern)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	registrations := make([]Registration, len(fileNames))
	for index, fileName := range fileNames {
		if registrations[index], err = registry.Get(strings.TrimSuffix(fileName, fileSuffix)); err != nil {
			return nil, err
		}
	}
	return registrations, nil
}

// Remove deletes a registration, and leaves the table's file.
func (registry *Registry) Remove(name string) error {
	path, err := registry.getPath(name)
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil {
		return explainMissingFile(name, err)
	}
	return config.SyncDirectory(registry.directory)
}
