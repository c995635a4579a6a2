// Package loglimit bounds the rate of each warning, so that an overload cannot flood a server's log.
package loglimit

import (
	"context"
	"log/slog"
	"sync"
	"time"
)

// Each message is logged at most MaxRecordCount times in one Interval.
const (
	MaxRecordCount = 20
	Interval       = 10 * time.Second
)

// limiter is shared by a handler and all that derive from it.
type limiter struct {
	mutex sync.Mutex // guards countsByMessage
	// countsByMessage has an entry from a message's first record until Interval later.
	countsByMessage map[string]int
}

type handler struct {
	slog.Handler
	*limiter
}

// NewHandler returns a handler that passes records to next, but drops the warnings that exceed their message's
// limit. At the end of the interval it logs their number.
func NewHandler(next slog.Handler) slog.Handler {
	return handler{next, &limiter{countsByMessage: map[string]int{}}}
}

func (limited handler) Handle(ctx context.Context, record slog.Record) error {
	if record.Level != slog.LevelWarn {
		return limited.Handler.Handle(ctx, record)
	}
	message := record.Message
	limited.mutex.Lock()
	limited.countsByMessage[message]++
	count := limited.countsByMessage[message]
	limited.mutex.Unlock()
	if count == 1 {
		time.AfterFunc(Interval, func() { limited.endInterval(message) })
	}
	if count > MaxRecordCount {
		return nil
	}
	return limited.Handler.Handle(ctx, record)
}

func (limited handler) endInterval(message string) {
	limited.mutex.Lock()
	droppedCount := limited.countsByMessage[message] - MaxRecordCount
	delete(limited.countsByMessage, message)
	limited.mutex.Unlock()
	if droppedCount > 0 {
		slog.New(limited.Handler).Warn("repeated warnings were dropped", "warning", message, "count", droppedCount)
	}
}

func (limited handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{limited.Handler.WithAttrs(attributes), limited.limiter}
}

func (limited handler) WithGroup(name string) slog.Handler {
	return handler{limited.Handler.WithGroup(name), limited.limiter}
}
