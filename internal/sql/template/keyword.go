package template

import (
	"math/bits"
	"strings"
)

// keywordSet has one bit for each word that the scanner reacts to. Any other word is the empty set.
type keywordSet uint64

const maxKeywordLength = len("current_timestamp")

type keywordEntry struct {
	text string
	bit  keywordSet
}

// keywordTable is indexed by a word's length and by the low bits of its first letter, which are equal in both cases.
type keywordTable struct {
	entries [maxKeywordLength + 1][32][]keywordEntry
	defined keywordSet
}

var keywords keywordTable

// defineKeywords returns the set of the space-separated words. Only initializers call it.
func defineKeywords(words string) (set keywordSet) {
	for word := range strings.FieldsSeq(words) {
		if findKeyword(word) == 0 {
			count := bits.Len64(uint64(keywords.defined))
			if count == 64 {
				panic("template: keywordSet has no bit for " + word)
			}
			entries := &keywords.entries[len(word)][word[0]%32]
			*entries, keywords.defined = append(*entries, keywordEntry{word, 1 << count}), keywords.defined|1<<count
		}
		set |= findKeyword(word)
	}
	return set
}

// findKeyword takes a word that is not empty.
func findKeyword(word string) keywordSet {
	if len(word) <= maxKeywordLength {
		for _, entry := range keywords.entries[len(word)][word[0]%32] {
			if strings.EqualFold(word, entry.text) {
				return entry.bit
			}
		}
	}
	return 0
}

func (word keywordSet) isIn(set keywordSet) bool { return word&set != 0 }

var (
	insertVerbs                    = defineKeywords("insert replace")
	keywordAs                      = defineKeywords("as")
	keywordBinaryIntroducer        = defineKeywords("_binary")
	keywordGroup                   = defineKeywords("group")
	keywordHaving                  = defineKeywords("having")
	keywordHexadecimalPrefix       = defineKeywords("x")
	keywordInto                    = defineKeywords("into")
	keywordNull                    = defineKeywords("null")
	keywordRollup                  = defineKeywords("rollup")
	keywordSavepoint               = defineKeywords("savepoint")
	keywordSelect                  = defineKeywords("select")
	keywordValues                  = defineKeywords("values")
	keywordsAfterClause            = defineKeywords("from where having limit union except intersect into on set window")
	keywordsBeforeKeys             = defineKeywords("by rows range")
	keywordsBeforeLiteralArguments = defineKeywords("decimal char binary float time datetime now curtime current_timestamp utc_timestamp json_table")
	keywordsBeforeLiteralString    = defineKeywords("as b collate date escape names separator time timestamp")
	otherVerbs                     = defineKeywords("select update delete begin commit start set with")
	savepointVerbs                 = defineKeywords("savepoint release rollback")
)
