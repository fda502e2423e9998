package keyrun

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// ProvenKinds are the sections that together have every entry that existed at any height of a run's span and not before it.
var ProvenKinds = [...]SectionKind{KindCurrent, KindRemoved}

// BaseRunProof proves the entries of a Range in one base run.
type BaseRunProof struct {
	// Sections are adjacent, and contain or enclose those of the index with ProvenKinds. SectionPath is their range proof.
	FirstSection uint64        `json:"first_section"`
	Sections     []BaseSection `json:"sections,omitempty"`
	SectionPath  []proof.Hash  `json:"section_path,omitempty"`
	// Ranges has an element for each of those sections of the index that exists. Its blocks are leaves.
	Ranges []BlockRange `json:"ranges,omitempty"`
}

// ProveSections returns a proof without Ranges, from all sections of a run.
func ProveSections(sections []BaseSection, id SectionID) (BaseRunProof, error) {
	begin, found := slices.BinarySearchFunc(sections, BaseSectionID{id, KindCurrent}, BaseSection.Compare)
	if !found {
		begin = max(begin-1, 0)
	}
	last, _ := slices.BinarySearchFunc(sections, BaseSectionID{id, KindRemoved}, BaseSection.Compare)
	end := min(last+1, len(sections))
	path, err := merkle.ProveRange(merkle.NewTree(merkle.HashLeaves(sections)), uint64(begin), uint64(end), uint64(len(sections)))
	return BaseRunProof{FirstSection: uint64(begin), Sections: sections[begin:end:end], SectionPath: path}, err
}

func visitLeaf(leaf []byte, visit VisitFunc) error {
	var entries LeafReader
	for entries.Reset(leaf); entries.Next(); {
		visit(entries.Key, 0)
	}
	return entries.Err()
}

func (runProof *BaseRunProof) appendKeys(keys [][]byte, run BaseRun, selection *Range) (_ [][]byte, err error) {
	sections, ranges := runProof.Sections, runProof.Ranges
	if err := merkle.VerifyRange(merkle.HashLeaves(sections), runProof.FirstSection, run.SectionCount, runProof.SectionPath, run.SectionRoot); err != nil {
		return nil, err
	}
	reachesLower, reachesUpper := runProof.FirstSection == 0, runProof.FirstSection+uint64(len(sections)) == run.SectionCount
	for _, section := range sections {
		reachesLower = reachesLower || section.Compare(BaseSectionID{selection.SectionID, KindCurrent}) <= 0
		reachesUpper = reachesUpper || section.Compare(BaseSectionID{selection.SectionID, KindRemoved}) >= 0
		if section.SectionID != selection.SectionID || !slices.Contains(ProvenKinds[:], section.Kind) {
			continue
		} else if len(ranges) == 0 {
			return nil, proof.NewInvalidError("the section of kind=%d has no range", section.Kind)
		} else if keys, err = ranges[0].appendKeys(keys, section.LeafCount, section.LeafRoot, visitLeaf, selection); err != nil {
			return nil, err
		}
		ranges = ranges[1:]
	}
	if !reachesLower || !reachesUpper || len(ranges) > 0 {
		return nil, proof.NewInvalidError("%d sections from index=%d, with %d ranges, do not match the index", len(sections), runProof.FirstSection, len(runProof.Ranges))
	}
	return keys, nil
}
