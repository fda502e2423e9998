package parse

import "iter"

// SplitTokens yields the source text of each token, without white space and comments.
func SplitTokens(text string, options Options) iter.Seq[string] {
	return func(yield func(string) bool) {
		for cursor := newCursor(text, options); !cursor.isAtEnd(); {
			if !yield(cursor.advance().text) {
				return
			}
		}
	}
}

// CountTokens returns the number of tokens in the first statement of text.
func CountTokens(text string, options Options) (count int) {
	for cursor := newCursor(text, options); !cursor.isAtEnd() && cursor.current.text != ";"; cursor.advance() {
		count++
	}
	return count
}
