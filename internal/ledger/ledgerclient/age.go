package ledgerclient

import (
	"net/http"
	"strconv"
	"time"
)

// callAgeHeader holds the milliseconds since a call's first attempt, which omits it. An overloaded node starts a
// tenant's oldest call first. Otherwise each retry would be refused with the same probability, and some calls always.
const callAgeHeader = "Pomona-Call-Age-Ms"

func writeCallAge(header http.Header, age time.Duration) {
	if age > 0 {
		header.Set(callAgeHeader, strconv.FormatInt(age.Milliseconds(), 10))
	}
}

// ReadCallAge returns the time since the first attempt of a request. It is zero if header has no valid value.
func ReadCallAge(header http.Header) time.Duration {
	values := header[callAgeHeader]
	if len(values) == 0 {
		return 0
	}
	milliseconds, err := strconv.ParseUint(values[0], 10, 32)
	if err != nil {
		return 0
	}
	return time.Duration(milliseconds) * time.Millisecond
}
