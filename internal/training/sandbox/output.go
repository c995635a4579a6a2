package sandbox

import (
	"strings"
	"sync"
	"unicode"
)

const maxTailBytes = 1 << 10

// outputTail keeps the end of what is written to it. It is safe for concurrent use.
type outputTail struct {
	mutex sync.Mutex // guards tail
	tail  []byte
}

func (output *outputTail) Write(data []byte) (int, error) {
	output.mutex.Lock()
	defer output.mutex.Unlock()
	output.tail = append(output.tail, data[max(len(data)-maxTailBytes, 0):]...)
	output.tail = output.tail[max(len(output.tail)-maxTailBytes, 0):]
	return len(data), nil
}

// getLastLine replaces the characters that a terminal would interpret.
func (output *outputTail) getLastLine() string {
	output.mutex.Lock()
	defer output.mutex.Unlock()
	return strings.Map(func(character rune) rune {
		if !unicode.IsPrint(character) {
			return ' '
		}
		return character
	}, getLastLine(string(output.tail)))
}
