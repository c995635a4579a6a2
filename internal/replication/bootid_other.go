//go:build !linux

package replication

import "errors"

func readBootID(string) ([]byte, error) { return nil, errors.New("it needs Linux") }
