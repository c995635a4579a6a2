package config

import "testing"

func TestNestedArchiveLocationsAreRefused(t *testing.T) {
	for locations, isValid := range map[[2]string]bool{
		{"/archive", "/archive-2"}:            true,
		{"s3://bucket/a", "s3://bucket/ab"}:   true,
		{"/bucket", "s3://bucket"}:            true,
		{"/archive", "/archive/"}:             false,
		{"/archive", "/archive/second"}:       false,
		{"/other/../archive/a", "/archive"}:   false,
		{"s3://bucket/prefix", "s3://bucket"}: false,
	} {
		if err := ValidateArchiveLocations("locations", locations[:]); (err == nil) != isValid {
			t.Errorf("the error for %q is %v, expected validity %t", locations, err, isValid)
		}
	}
}
