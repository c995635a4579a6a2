package table

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/big"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
	"golang.org/x/sync/errgroup"

	"github.com/pomona-consortium/pomona/internal/patient"
	"github.com/pomona-consortium/pomona/internal/patient/tokenfile"
	"github.com/pomona-consortium/pomona/internal/study/dataframe"
)

// A Parquet value means what its text would mean in a CSV file, so both formats give the same table.

const (
	parquetMagic = "PAR1"
	// unixEpochJulianDay converts the INT96 timestamps of Spark, Hive and Impala.
	unixEpochJulianDay = 2_440_588
	maxDecimalScale    = 308
)

// errDamagedParquet omits the library's error, which may quote the file's bytes.
var errDamagedParquet = errors.New("the Parquet file is damaged, incomplete or encrypted: export it again")

// recoverFromDamage converts the library's panic over a damaged file. It must be deferred.
func recoverFromDamage(err *error) {
	if recover() != nil {
		*err = errDamagedParquet
	}
}

func (builder *rowsBuilder) readParquet(input *io.SectionReader) (err error) {
	defer recoverFromDamage(&err)
	file, err := parquet.OpenFile(input, input.Size(), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(1<<16))
	if err != nil {
		return errDamagedParquet
	}
	if err := builder.checkRowCount(file.NumRows()); err != nil {
		return err
	} else if file.NumRows() < 1 {
		return tokenfile.ErrNoRows
	}
	sources, fileNames := file.Root().Columns(), []string(nil)
	for _, source := range sources {
		fileNames = append(fileNames, source.Name())
	}
	names := append(builder.listColumnNames(), builder.tokenColumn)
	indexes, err := tokenfile.FindColumns(fileNames, names)
	if err != nil {
		return err
	}
	// A damaged footer may claim any number of rows.
	builder.reserveRows(min(file.NumRows(), input.Size()))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	columnErrors := make([]error, len(names))
	// The tokens take longest, so they start first.
	for position := len(names) - 1; position >= 0; position-- {
		readers.Go(func() error {
			columnErrors[position] = builder.readParquetColumn(file, sources[indexes[position]], position)
			return nil
		})
	}
	return cmp.Or(readers.Wait(), cmp.Or(columnErrors...))
}

// readParquetColumn reads builder.columns[position], or the tokens if position is past those.
func (builder *rowsBuilder) readParquetColumn(file *parquet.File, source *parquet.Column, position int) (err error) {
	defer recoverFromDamage(&err)
	if !source.Leaf() || source.Repeated() {
		return fmt.Errorf("column %.64q has lists or structures, expected one value in each row", source.Name())
	}
	var addValue func(parquet.Value) error
	if position == len(builder.columns) {
		addValue = builder.addParquetToken
	} else if addValue, err = builder.columns[position].newParquetConverter(source.Type()); err != nil {
		return err
	}
	pages, values, rowCount := source.Pages(), make([]parquet.Value, 1024), int64(0)
	defer pages.Close()
	for {
		page, err := pages.ReadPage()
		if errors.Is(err, io.EOF) && rowCount == file.NumRows() {
			return nil
		} else if err != nil {
			return describePageError(source)
		}
		for reader := page.Values(); err == nil; {
			var count int
			count, err = reader.ReadValues(values)
			if rowCount+int64(count) > file.NumRows() || count == 0 && err == nil {
				return errDamagedParquet
			}
			for _, value := range values[:count] {
				rowCount++
				if err := addValue(value); err != nil {
					return fmt.Errorf("row %d: %w", rowCount, err)
				}
			}
		}
		if parquet.Release(page); !errors.Is(err, io.EOF) {
			return errDamagedParquet
		}
	}
}

// describePageError explains why a page of source cannot be read. The library also refuses an INT96 page with trailing bytes.
func describePageError(source *parquet.Column) error {
	if source.Type().Kind() == parquet.Int96 {
		return fmt.Errorf("column %.64q has INT96 timestamps that are damaged, or padded as fastparquet writes them: export it with INT64 timestamps",
			source.Name())
	}
	return fmt.Errorf("column %.64q: %w", source.Name(), errDamagedParquet)
}

// addParquetToken takes the token's text, or its 32 bytes.
func (builder *rowsBuilder) addParquetToken(value parquet.Value) error {
	var text string
	switch kind := value.Kind(); {
	case value.IsNull():
	case kind != parquet.ByteArray && kind != parquet.FixedLenByteArray:
		return fmt.Errorf("the token column has type %s, expected text or %d bytes", kind, patient.TokenSize)
	case len(value.ByteArray()) == patient.TokenSize && !isHexText(value.ByteArray()):
		text = tokenfile.FormatToken(patient.Token(value.ByteArray()), builder.encoding)
	default:
		text = string(value.ByteArray())
	}
	token, err := tokenfile.ParseToken(text, builder.encoding)
	if err == nil {
		builder.addToken(token)
	}
	return err
}

// isHexText tells a hash of half the length from a token's bytes, which are hex digits with a probability of 2^-113.
func isHexText(text []byte) bool { return strings.Trim(string(text), "0123456789abcdefABCDEF") == "" }

// newParquetConverter returns the function that adds one value of sourceType.
func (builder *columnBuilder) newParquetConverter(sourceType parquet.Type) (func(parquet.Value) error, error) {
	formatValue := selectFormatter(sourceType)
	if formatValue == nil {
		return nil, fmt.Errorf("column %s has the Parquet type %s, expected text, a number, a boolean, a date or a timestamp", builder.name, sourceType)
	}
	_, isDecimal := getLogicalType(sourceType).(*format.DecimalType)
	isDouble := sourceType.Kind() == parquet.Double
	// The hospital's decimal mark applies only to text.
	if kind := sourceType.Kind(); isDecimal || kind != parquet.ByteArray && kind != parquet.FixedLenByteArray {
		builder.decimalMark = ""
	}
	return func(value parquet.Value) error {
		switch {
		case value.IsNull():
			return builder.addCell("")
		case isDouble && builder.Type == dataframe.Number:
			builder.addNumber(value.Double())
			return nil
		}
		return builder.addCell(formatValue(value))
	}, nil
}

func getLogicalType(sourceType parquet.Type) format.LogicalTypeValue {
	if logicalType := sourceType.LogicalType(); logicalType != nil {
		return logicalType.Value
	}
	return nil
}

// selectFormatter returns the function that gives a value's text, or nil if the type has no meaning in a table.
func selectFormatter(sourceType parquet.Type) func(parquet.Value) string {
	switch logicalType := getLogicalType(sourceType).(type) {
	case *format.DateType:
		return func(value parquet.Value) string { return formatDate(float64(value.Int32())) }
	case *format.TimestampType:
		unitsPerSecond := int64(time.Second / logicalType.Unit.Value.Duration())
		return func(value parquet.Value) string {
			count := value.Int64()
			return formatDate(dataframe.ConvertTime(time.Unix(count/unitsPerSecond, count%unitsPerSecond*(1e9/unitsPerSecond))))
		}
	case *format.DecimalType:
		if logicalType.Scale < 0 || logicalType.Scale > maxDecimalScale {
			return nil
		}
		divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(logicalType.Scale)), nil)
		return func(value parquet.Value) string {
			return new(big.Rat).SetFrac(readUnscaledDecimal(value), divisor).FloatString(int(logicalType.Scale))
		}
	case *format.IntType:
		if !logicalType.IsSigned && sourceType.Kind() == parquet.Int32 {
			return func(value parquet.Value) string { return strconv.FormatUint(uint64(value.Uint32()), 10) }
		} else if !logicalType.IsSigned {
			return func(value parquet.Value) string { return strconv.FormatUint(value.Uint64(), 10) }
		}
	case nil, *format.StringType, *format.EnumType, *format.NullType:
	default:
		return nil
	}
	return formatPhysicalValue
}

func formatPhysicalValue(value parquet.Value) string {
	switch value.Kind() {
	case parquet.Boolean:
		return strconv.FormatBool(value.Boolean())
	case parquet.Int32:
		return strconv.Itoa(int(value.Int32()))
	case parquet.Int64:
		return strconv.FormatInt(value.Int64(), 10)
	case parquet.Int96:
		words := value.Int96()
		dayCount, nanoseconds := int(words[2])-unixEpochJulianDay, int64(words[1])<<32|int64(words[0])
		return formatDate(dataframe.ConvertTime(time.Unix(0, nanoseconds).UTC().AddDate(0, 0, dayCount)))
	case parquet.Float:
		return formatFloat(float64(value.Float()), 32)
	case parquet.Double:
		return formatFloat(value.Double(), 64)
	default:
		return strings.TrimSpace(string(value.ByteArray()))
	}
}

// formatFloat returns the shortest text, so a float32 of 0.1 equals the 0.1 of a study file. pandas stores a missing value as NaN.
func formatFloat(value float64, bitSize int) string {
	return strings.TrimPrefix(strconv.FormatFloat(value, 'f', -1, bitSize), "NaN")
}

// readUnscaledDecimal reads an integer, or big-endian bytes in two's complement.
func readUnscaledDecimal(value parquet.Value) *big.Int {
	switch value.Kind() {
	case parquet.Int32:
		return big.NewInt(int64(value.Int32()))
	case parquet.Int64:
		return big.NewInt(value.Int64())
	}
	encoded := value.ByteArray()
	unscaled := new(big.Int).SetBytes(encoded)
	if len(encoded) > 0 && encoded[0] >= 0x80 {
		unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(encoded))))
	}
	return unscaled
}
