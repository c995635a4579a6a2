package storage

var ReadVersion1Log = Group.readVersion1Log

// GetValueBytes returns the space in use in the value store.
func (engine *Engine) GetValueBytes() int64 { return engine.values.GetUsedBytes() }
