package roundwire

import (
	"bytes"
	"crypto/sha256"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pomonav1 "github.com/pomona-consortium/pomona/api/pomona/v1"
	"github.com/pomona-consortium/pomona/internal/identity"
	"github.com/pomona-consortium/pomona/internal/identity/identitytest"
	"github.com/pomona-consortium/pomona/internal/net/transport"
	"github.com/pomona-consortium/pomona/internal/net/transport/transporttest"
	"github.com/pomona-consortium/pomona/internal/training/secagg"
	"github.com/pomona-consortium/pomona/internal/verify/testutil"
)

func TestUploadBodyHasDocumentedLayout(t *testing.T) {
	header := &pomonav1.UploadHeader{Attempt: &pomonav1.AttemptID{Round: 7}}
	request, err := NewUploadRequest(t.Context(), "127.0.0.1:1", header, secagg.PackVector([]uint32{0x04030201, 0xfffffffe}, secagg.WholeBitWidth))
	if err != nil {
		t.Fatal(err)
	}
	expected := []byte{4, 0, 0, 0, 0x0a, 2, 0x10, 7, 1, 2, 3, 4, 0xfe, 0xff, 0xff, 0xff}
	repeatedBody, _ := request.GetBody()
	for _, body := range []io.Reader{request.Body, repeatedBody} {
		if encoded, _ := io.ReadAll(body); !bytes.Equal(encoded, expected) || request.ContentLength != int64(len(expected)) {
			t.Errorf("body is %x with Content-Length %d, expected %x", encoded, request.ContentLength, expected)
		}
	}

	reader := bytes.NewReader(expected)
	decoded, size, err := readUploadHeader(reader, 4)
	if err != nil || size != 8 || !proto.Equal(decoded, header) {
		t.Fatalf("header is %v of %d bytes with error %v, expected %v of 8 bytes", decoded, size, err, header)
	}
	if _, _, err := readUploadHeader(bytes.NewReader(expected), 3); err == nil {
		t.Error("a header of 4 bytes passed a limit of 3")
	}

	request = testutil.Must(NewUploadRequest(t.Context(), "127.0.0.1:1", header, secagg.PackVector([]uint32{0x04030000, 0xfffe0000, 1, 2, 3, 4}, 16)))
	expected = []byte{6, 0, 0, 0, 0x0a, 2, 0x10, 7, 0x18, 16, 3, 4, 0xfe, 0xff, 1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0, 4, 0, 0, 0}
	if encoded, _ := io.ReadAll(request.Body); !bytes.Equal(encoded, expected) {
		t.Errorf("body in 16 bits is %x, expected %x", encoded, expected)
	}
}

func FuzzReadUploadHeader(f *testing.F) {
	f.Add([]byte{4, 0, 0, 0, 0x0a, 2, 0x10, 7, 1, 2, 3, 4})
	f.Add([]byte{0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, body []byte) {
		reader := bytes.NewReader(body)
		header, size, err := readUploadHeader(reader, 1024)
		if err != nil {
			return
		}
		if size != len(body)-reader.Len() {
			t.Fatalf("size is %d, but %d bytes were consumed", size, len(body)-reader.Len())
		}
		encoded, err := EncodeUploadHeader(header)
		if err != nil {
			t.Fatal(err)
		}
		if decoded, _, err := readUploadHeader(bytes.NewReader(encoded), len(encoded)); err != nil || !proto.Equal(decoded, header) {
			t.Fatalf("round trip gives %v with error %v, expected %v", decoded, err, header)
		}
	})
}

func TestPositionMaskMatchesBooleans(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		flags := rapid.SliceOfN(rapid.Bool(), rapid.IntRange(0, 200).Draw(t, "minLength"), -1).Draw(t, "flags")
		groupLength := rapid.IntRange(1, MaxAddedPositionCount).Draw(t, "groupLength")
		added, grouped := NewPositionMask(len(flags)), NewPositionMask(len(flags))
		var positions, expected []uint32
		var groupBits uint64
		for position, flag := range flags {
			positions = append(positions, uint32(position))
			if flag {
				added.AddPosition(position)
				expected, groupBits = append(expected, uint32(position)), groupBits|1<<(position%groupLength)
			}
			if added.HasPosition(position) != flag {
				t.Fatalf("HasPosition(%d) is not %v", position, flag)
			}
			if (position+1)%groupLength == 0 || position == len(flags)-1 {
				grouped.AddPositions(position-position%groupLength, groupBits)
				groupBits = 0
			}
		}
		parsed, err := ParsePositionMask(added, len(flags))
		if err != nil || !bytes.Equal(added, grouped) || !slices.Equal(parsed.AppendSelected(positions[:0], positions), expected) {
			t.Fatalf("masks are %x and %x with error %v, expected positions %v", added, grouped, err, expected)
		}
	})
}

func FuzzParsePositionMask(f *testing.F) {
	f.Add([]byte{0xff, 0x01}, uint16(9))
	f.Add([]byte{0xff, 0x02}, uint16(9))
	f.Add([]byte{0xff, 0x01}, uint16(8))
	f.Fuzz(func(t *testing.T, encoded []byte, positionCount uint16) {
		mask, _ := ParsePositionMask(encoded, int(positionCount))
		for position := range 8 * len(mask) {
			if mask.HasPosition(position) && position >= int(positionCount) {
				t.Fatalf("mask of %d positions has position %d", positionCount, position)
			}
		}
	})
}

func TestFetchModelChecksHash(t *testing.T) {
	deployment := identitytest.NewDeployment(t, identity.DeploymentOptions{})
	mux := http.NewServeMux()
	mux.HandleFunc(ModelPattern, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.PathValue("study")+" "+request.PathValue("version"))
	})
	server := transporttest.StartServer(t, transport.ServerOptions{
		Identity:    identitytest.IssueIdentity(t, deployment, "aggregator/a"),
		Handler:     mux,
		Permissions: transport.Permissions{ModelPattern: {identity.RoleClient}},
	})
	client := transport.NewDialer(identitytest.IssueIdentity(t, deployment, "client/hospital-0/c"),
		nil).NewVectorClient(transport.Peer{Role: identity.RoleAggregator})
	defer client.CloseIdleConnections()

	hash := sha256.Sum256([]byte("sepsis 3"))
	download := &ModelDownload{Study: "sepsis", Version: &pomonav1.ModelVersion{Version: 3, Sha256: hash[:]}}
	if file, err := download.FetchFile(t.Context(), client, server.GetAddress()); err != nil || string(file.Bytes) != "sepsis 3" {
		t.Errorf("file is %v with error %v", file, err)
	}
	download.Version.Version = 4
	if _, err := download.FetchFile(t.Context(), client, server.GetAddress()); err == nil || !strings.Contains(err.Error(), "SHA-256") {
		t.Errorf("error is %v, expected a hash mismatch", err)
	}
}

func TestInterruptedDownloadResumes(t *testing.T) {
	file := bytes.Repeat([]byte("0123456789"), 10_000)
	const prefixLength = 30_001
	for name, testCase := range map[string]struct {
		acceptsRange  bool
		expectedBytes int
	}{"server accepts Range": {true, len(file)}, "server ignores Range": {false, prefixLength + len(file)}} {
		var traffic TrafficCounter
		server := roundTripFunction(func(request *http.Request) (*http.Response, error) {
			if !testCase.acceptsRange {
				request.Header.Del("Range")
			}
			recorder := httptest.NewRecorder()
			ServeModel(recorder, request, &ModelFile{Bytes: file})
			if traffic.ModelBytes.Load() == 0 {
				recorder.Body.Truncate(prefixLength)
			}
			return recorder.Result(), nil
		})
		client := &http.Client{Transport: roundTripFunction(func(request *http.Request) (*http.Response, error) {
			return traffic.SendRequest(server, request, 0)
		})}
		hash := sha256.Sum256(file)
		download := &ModelDownload{Study: "sepsis", Version: &pomonav1.ModelVersion{Sha256: hash[:]}}
		_, err := download.FetchFile(t.Context(), client, "mock:1")
		if err == nil || download.CountReceivedBytes() != prefixLength {
			t.Fatalf("%s: received %d bytes with error %v, expected %d and an error", name, download.CountReceivedBytes(), err, prefixLength)
		}
		resumed, err := download.FetchFile(t.Context(), client, "mock:1")
		if err != nil || !bytes.Equal(resumed.Bytes, file) || int(traffic.ModelBytes.Load()) != testCase.expectedBytes {
			t.Errorf("%s: transferred %d bytes with error %v, expected the file in %d",
				name, traffic.ModelBytes.Load(), err, testCase.expectedBytes)
		}
	}
}

type roundTripFunction func(*http.Request) (*http.Response, error)

func (function roundTripFunction) RoundTrip(request *http.Request) (*http.Response, error) {
	return function(request)
}

// readUploadHeader reads a header of at most maxHeaderBytes from body, which is then at the vector.
// It also returns the number of bytes consumed.
func readUploadHeader(body io.Reader, maxHeaderBytes int) (*pomonav1.UploadHeader, int, error) {
	length, err := readHeaderLength(body, maxHeaderBytes)
	if err != nil {
		return nil, 0, err
	}
	return readHeaderMessage(body, length)
}
