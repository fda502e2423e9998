package archive

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/vinterhall/vinterdb/internal/base/durable"
)

// The URL is not quoted, because it could hold a secret.
var errInvalidURL = errors.New("the archive URL must be file:///PATH or s3://BUCKET/PREFIX, without credentials; s3 takes the parameters endpoint=http(s)://HOST and region=NAME, each at most once and separated by &")

// CheckURL returns an error unless text is a valid Options.URL.
func CheckURL(text string) error {
	_, err := newRemoteStore(nil, text)
	return err
}

func newRemoteStore(fileSystem vfs.FS, text string) (objectStore, error) {
	location, err := url.Parse(text)
	switch {
	case err != nil || location.User != nil || location.Fragment != "":
	case location.Scheme == "file" && location.Host == "" && path.IsAbs(location.Path) && location.RawQuery == "":
		return directoryStore{fileSystem, location.Path}, nil
	case location.Scheme == "s3" && location.Host != "":
		return newS3Store(location)
	}
	return nil, errInvalidURL
}

const temporarySuffix = ".tmp"

type directoryStore struct {
	fileSystem vfs.FS
	directory  string
}

func (store directoryStore) getPath(name string) string {
	return store.fileSystem.PathJoin(store.directory, name)
}

func (store directoryStore) putObject(_ context.Context, name string, content *io.SectionReader) error {
	if err := durable.MakeDirectory(store.fileSystem, store.directory); err != nil {
		return err
	}
	// Several nodes may write one object at once.
	temporaryPath := store.getPath(name + "." + rand.Text() + temporarySuffix)
	err := durable.StreamFile(store.fileSystem, temporaryPath, func(output io.Writer) error {
		_, err := io.CopyBuffer(output, content, make([]byte, 1<<20))
		return err
	})
	if err == nil {
		err = store.fileSystem.Rename(temporaryPath, store.getPath(name))
	}
	if err != nil {
		_ = store.fileSystem.Remove(temporaryPath) // It may not exist.
		return err
	}
	return durable.SyncDirectory(store.fileSystem, store.directory)
}

func (store directoryStore) readRange(_ context.Context, name string, offset int64, length int) ([]byte, error) {
	file, err := store.fileSystem.Open(store.getPath(name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, length)
	if length, err = file.ReadAt(data, offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return data[:length], nil
}

func (store directoryStore) listObjects(_ context.Context, namePrefix string) ([]string, error) {
	names, err := store.fileSystem.List(store.directory)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, namePrefix) }), err
}

func (store directoryStore) removeObject(_ context.Context, name string) error {
	if err := store.fileSystem.Remove(store.getPath(name)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return durable.SyncDirectory(store.fileSystem, store.directory)
}

const (
	// An upload may take minUploadTimeout, plus a second per 100 kB.
	minUploadTimeout, uploadTimeoutPerByte = 30 * time.Second, 10 * time.Microsecond
	maxAttempts                            = 3
)

type s3Store struct {
	client         *minio.Core
	bucket, prefix string
	// direct is nil behind a proxy.
	direct *directReader
}

var regionPattern = regexp.MustCompile(`^[A-Za-z0-9._-]*$`)

// parseS3Parameters refuses every URL whose endpoint could be lost to a typing error, because the default one is a third party's.
func parseS3Parameters(location *url.URL) (endpoint *url.URL, region string, _ error) {
	parameters, err := url.ParseQuery(location.RawQuery) // URL.Query would discard malformed pairs.
	if err != nil || strings.Contains(location.Host+location.Path, "endpoint=") {
		return nil, "", errInvalidURL
	}
	for name, values := range parameters {
		if name != "endpoint" && name != "region" || len(values) != 1 || values[0] == "" {
			return nil, "", errInvalidURL
		}
	}
	region = parameters.Get("region")
	endpoint, err = url.Parse(cmp.Or(parameters.Get("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || !regionPattern.MatchString(region) || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" ||
		endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" || endpoint.RawQuery != "" || endpoint.Fragment != "" {
		return nil, "", errInvalidURL
	}
	return endpoint, region, nil
}

func newS3Store(location *url.URL) (objectStore, error) {
	endpoint, region, err := parseS3Parameters(location)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxRemoteReads // With the library's 16, concurrent reads keep opening connections.
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: endpoint.Scheme == "https", Region: region, MaxRetries: maxAttempts, Transport: transport,
	})
	if err != nil {
		return nil, fmt.Errorf("archive endpoint=%s: %w", endpoint, err)
	}
	store := s3Store{client: client, bucket: location.Host, prefix: strings.Trim(location.Path, "/")}
	if proxy, err := transport.Proxy(&http.Request{URL: endpoint}); proxy == nil && err == nil {
		store.direct = &directReader{presign: store.presignRead, tlsConfig: transport.TLSClientConfig.Clone()}
	}
	return store, nil
}

func (store s3Store) presignRead(ctx context.Context, name string) (*url.URL, error) {
	return store.client.PresignedGetObject(ctx, store.bucket, path.Join(store.prefix, name), urlValidity, nil)
}

func (store s3Store) putObject(ctx context.Context, name string, content *io.SectionReader) error {
	ctx, cancel := context.WithTimeout(ctx, minUploadTimeout+time.Duration(content.Size())*uploadTimeoutPerByte)
	defer cancel()
	// The signature covers Content-MD5, which the server checks. Without the content type, SeaweedFS compresses
	// some chunks of 8 MiB again, and then decompresses a whole chunk for each range request.
	options := minio.PutObjectOptions{ContentType: "application/zstd", SendContentMd5: true, DisableContentSha256: true, DisableMultipart: true}
	_, err := store.client.Client.PutObject(ctx, store.bucket, path.Join(store.prefix, name), content, content.Size(), options)
	return err
}

// errIncompleteBody is the failure that the client library does not retry, because it has already returned.
var errIncompleteBody = errors.New("the response is incomplete")

func (store s3Store) readRange(ctx context.Context, name string, offset int64, length int) (data []byte, err error) {
	for range maxAttempts {
		if data, err = store.requestRange(ctx, name, offset, length); !errors.Is(err, errIncompleteBody) {
			break
		}
	}
	return data, err
}

func (store s3Store) requestRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(length)-1); err != nil {
		return nil, err
	}
	body, info, _, err := store.client.GetObject(ctx, store.bucket, path.Join(store.prefix, name), options)
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey:
		return nil, fs.ErrNotExist
	case refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, nil
	case err != nil:
		return nil, err
	}
	defer body.Close()
	if info.Size >= 0 {
		length = int(min(int64(length), info.Size))
	}
	data := make([]byte, length)
	if _, err := io.ReadFull(body, data); err != nil {
		return nil, fmt.Errorf("%w: %w", errIncompleteBody, err)
	}
	return data, nil
}

func (store s3Store) removeObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	return store.client.RemoveObject(ctx, store.bucket, path.Join(store.prefix, name), minio.RemoveObjectOptions{})
}

func (store s3Store) listObjects(ctx context.Context, namePrefix string) (names []string, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for object := range store.client.ListObjectsIter(ctx, store.bucket, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(store.prefix+"/", "/") + namePrefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		names = append(names, path.Base(object.Key))
	}
	return names, ctx.Err()
}
