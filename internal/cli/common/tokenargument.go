package common

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
)

const maxTokenInputBytes = 1 << 10

// ParseTokenArguments decodes the arguments, which have the given names, in the manifest's encoding. Each "-" takes
// one word of standard input, which keeps the token out of the process list and the shell's history.
func (session *Session) ParseTokenArguments(ctx context.Context, arguments []string, names ...string) ([][]byte, error) {
	wordCount := 0
	for _, text := range arguments {
		if text == "-" {
			wordCount++
		}
	}
	input := os.Stdin
	words, err := readWithContext(ctx, func() ([]string, error) { return readTokenWords(input, wordCount) })
	if err != nil {
		return nil, err
	}
	tokens := make([][]byte, len(names))
	for index, text := range arguments {
		if text == "-" {
			if len(words) == 0 {
				return nil, NewUsageError("argument %s is -, but standard input has no token", names[index])
			}
			text, words = words[0], words[1:]
		}
		token, err := tokenfile.ParseToken(text, session.Manifest.TokenEncoding)
		if err != nil {
			return nil, NewUsageError("argument %s: %w", names[index], err)
		}
		tokens[index] = token[:]
	}
	return tokens, nil
}

// readTokenWords refuses more than maxWordCount words. It reads a file or a pipe to its end, and a terminal to the
// end of the last word's line.
func readTokenWords(file *os.File, maxWordCount int) (words []string, err error) {
	if maxWordCount == 0 {
		return nil, nil
	}
	info, err := file.Stat()
	isTerminal := err == nil && info.Mode()&os.ModeCharDevice != 0
	limited := &io.LimitedReader{R: file, N: maxTokenInputBytes + 1}
	scanner := bufio.NewScanner(limited)
	for (!isTerminal || len(words) < maxWordCount) && scanner.Scan() {
		words = append(words, strings.Fields(scanner.Text())...)
	}
	if err := scanner.Err(); err != nil {
		return nil, fmt.Errorf("standard input: %w", err)
	}
	if len(words) > maxWordCount || limited.N == 0 {
		return nil, NewUsageError("standard input has more than %s, one for each argument -: "+
			"only --tokens - reads a list of tokens", FormatCount(maxWordCount, "token"))
	}
	return words, nil
}

// readWithContext returns when read does or ctx ends. A read of standard input cannot be interrupted, so it is left running.
func readWithContext[Value any](ctx context.Context, read func() (Value, error)) (value Value, _ error) {
	values := make(chan Value, 1)
	var err error
	go func() {
		var result Value
		result, err = read()
		values <- result
	}()
	select {
	case value = <-values:
		return value, err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
