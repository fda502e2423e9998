package expr

// policyOperatorVersion is the format version of the operators from OpLedgerTime on.
const policyOperatorVersion = 4

// HasPolicyOperators reports whether an encoded expression has an operator from OpLedgerTime on.
func HasPolicyOperators(encoded string) bool {
	return encoded != "" && encoded[0] >= policyOperatorVersion
}

// GetFormatVersion returns the lowest format version that has all operators and collations of the expression.
func (node *Node) GetFormatVersion() uint32 {
	version := uint32(1)
	switch {
	case node.Operator >= OpLedgerTime && node.Operator != OpParameter:
		return policyOperatorVersion
	case node.Operator == OpLookup:
		return 2
	case node.Operator.hasCollation():
		version = node.Collation.GetFormatVersion()
	}
	for index := range node.Operands {
		version = max(version, node.Operands[index].GetFormatVersion())
	}
	return version
}

// GetEncodedVersion returns the format version that an encoded expression declares, or 1 if it is empty.
func GetEncodedVersion(encoded []byte) uint32 {
	if len(encoded) == 0 {
		return 1
	}
	return uint32(encoded[0])
}
