package bitmap

import "github.com/vinterhall/vinterdb/proof"

// GetWord returns the 64 bits from 64*wordIndex on, the first as the lowest. Like IsSet, it may overlap other methods.
func (tree *Tree) GetWord(wordIndex uint64) (_ uint64, err error) {
	bottom := tree.getLoadedBottom(64 * wordIndex)
	if bottom == nil {
		if bottom, err = tree.findTile(0, 64*wordIndex/proof.BitmapLeafBits, false); err != nil {
			return 0, err
		}
	}
	return bottom.words[wordIndex%uint64(len(bottom.words))].Load(), nil
}
