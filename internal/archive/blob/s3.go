package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"lockstep/internal/config"
)

// S3 is a Store in a bucket. An object goes up in a single streamed PUT: that is atomic, needs no
// buffer, and leaves no parts behind when its writer dies. Nothing is retried here, since a stream
// cannot be rewound; callers retry, and a PUT whose answer was lost then gets ErrExists.
type S3 struct {
	client         minio.Core
	bucket, prefix string
}

// NewS3 returns the store in a bucket. Keys come from the environment and nowhere else.
func NewS3(where config.S3) (*S3, error) {
	endpoint, err := url.Parse(where.Endpoint)
	if err != nil {
		return nil, fmt.Errorf("the archive's S3 endpoint: %w", err)
	}
	if strings.HasSuffix(where.Bucket, "--x-s3") {
		return nil, fmt.Errorf("%s is a directory bucket, which does not list in order; an archive needs a general purpose bucket", where.Bucket)
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("an archive in S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = 128
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")),
		Secure:     secure,
		Transport:  transport,
		Region:     cmp.Or(where.Region, "us-east-1"),
		MaxRetries: 1,
	})
	if err != nil {
		return nil, fmt.Errorf("the archive's S3 endpoint: %w", err)
	}
	prefix := strings.Trim(where.Prefix, "/")
	if prefix != "" {
		prefix += "/"
	}
	return &S3{client: *client, bucket: where.Bucket, prefix: prefix}, nil
}

// Get implements Reader. A missing bucket is an outage, not a missing object.
func (s *S3) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if err := errors.Join(checkKey(key), options.SetRange(offset, offset+length-1)); err != nil {
		return nil, err
	}
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+key, options)
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchKey:
		return nil, fmt.Errorf("%s: %w", key, ErrNotFound)
	case answer.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return http.NoBody, nil
	}
	return body, err
}

// List implements Reader. S3 may end a page early, so it reads on until it has enough.
func (s *S3) List(ctx context.Context, dir, after string, limit int) ([]string, error) {
	if err := checkKey(dir); err != nil {
		return nil, err
	}
	limit = min(limit, MaxList)
	options := minio.ListObjectsOptions{Prefix: s.prefix + dir + "/", Recursive: true, MaxKeys: limit}
	if after != "" {
		options.StartAfter = s.prefix + after
	}
	var keys []string
	for object := range s.client.ListObjectsIter(ctx, s.bucket, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		if strings.HasSuffix(object.Key, "/") {
			continue // some servers and consoles list folders
		}
		if keys = append(keys, strings.TrimPrefix(object.Key, s.prefix)); len(keys) == limit {
			break
		}
	}
	return keys, ctx.Err() // a cancelled listing just ends
}

// Put implements Store. A 409 says that another write was under way, not that it succeeded, so
// only a 412 is ErrExists.
func (s *S3) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := s.put(ctx, key, size, body, options)
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return fmt.Errorf("%s: %w", key, ErrExists)
	}
	return err
}

// Replace implements Store.
func (s *S3) Replace(ctx context.Context, key string, size int64, body io.Reader) error {
	return s.put(ctx, key, size, body, minio.PutObjectOptions{})
}

func (s *S3) put(ctx context.Context, key string, size int64, body io.Reader, options minio.PutObjectOptions) error {
	if err := checkKey(key); err != nil {
		return err
	}
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+key, body, size, "", "", options)
	return err
}

// Settle implements Store. What S3 shows is durable.
func (s *S3) Settle(context.Context, string) error { return nil }

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, key string) error {
	if err := checkKey(key); err != nil {
		return err
	}
	return s.client.RemoveObject(ctx, s.bucket, s.prefix+key, minio.RemoveObjectOptions{})
}

// Sweep implements Store. A broken PUT leaves nothing.
func (s *S3) Sweep(context.Context) error { return nil }
