//go:build !(goexperiment.simd && amd64)

package kernel

// This build has no vector implementations, so each handles zero elements.

func detectInstructionSet() instructionSet { return portable }

func addVectorSIMD(_, _ []uint32) int                                        { return 0 }
func applyMasksSIMD([]uint32, int, []byte, maskOperation) int                { return 0 }
func scaleWithSignsSIMD([]float64, []byte, float64) int                      { return 0 }
func finishHadamardSIMD([]float64, int) int                                  { return 0 }
func transformHadamardSIMD([]float64) int                                    { return 0 }
func sumSquaresSIMD[Value Float](*[normLaneCount]float64, []Value) int       { return 0 }
func addTruncatedSIMD[Value Float]([]int64, []Value, float64) int            { return 0 }
func convertFixedPointSIMD([]float64, []int64, float64) int                  { return 0 }
func quantizeValuesSIMD([]uint32, []float64, int64) int                      { return 0 }
func dequantizeValuesSIMD([]float64, []uint32, float64) int                  { return 0 }
func drawSamplesSIMD(*AliasTable, []uint32, []uint64, []byte, []byte) int    { return 0 }
func sumSquaredDifferencesSIMD(_ *[normLaneCount]float64, _, _ []uint32) int { return 0 }
func countEqualSIMD(_, _ []uint32) (int, int)                                { return 0, 0 }
func debitBalancesSIMD([]uint64, []uint8, *CostTable, []byte) int            { return 0 }
func creditBalancesSIMD([]uint64, []uint8, []byte, []Credit) int             { return 0 }
func listSetBitsSIMD([]uint16, []byte) bool                                  { return false }
func decodeGapsSIMD([]uint32, []byte) (int, int)                             { return 0, 0 }
func roundWordsSIMD(_, _ []uint32, _ int) int                                { return 0 }
func packWordsSIMD([]byte, []uint32, int) int                                { return 0 }
func unpackWordsSIMD([]uint32, []byte, int) int                              { return 0 }
func addPackedSIMD(_, _ []byte, _ int) int                                   { return 0 }
func addPackedLevelsSIMD(*FloatBlock, []byte, int, float32) int              { return 0 }
func narrowGroupsSIMD(_, _ []byte, _ int) int                                { return 0 }
func addNarrowSIMD(_, _ []byte, _ int) int                                   { return 0 }
func readSlotBitsSIMD([]SlotWord, uint32, []uint32) (_, _ uint64, _ int)     { return 0, 0, 0 }
func packLowBitsSIMD([]byte, []uint16, uint) int                             { return 0 }
func packBucketsSIMD([]byte, []uint16, uint) int                             { return 0 }
func addLowBitsSIMD([]uint16, []byte, uint) (int, bool)                      { return 0, true }
func subtractBitsSIMD(_, _, _ []byte) (int, int)                             { return 0, 0 }
func countBitsSIMD([]byte) (int, int)                                        { return 0, 0 }
