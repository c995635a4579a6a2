package budget

// ListCriticalTables implements [statestore.CriticalTableLister]. Every comparison
// of the shard's replicas covers all balances and holds.
func (shard *Shard) ListCriticalTables() []byte { return []byte{balancePagePrefix, holdCodec.Prefix} }
