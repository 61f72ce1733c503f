package blob

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/lifecycle"

	"lockstep/internal/base/inline"
	"lockstep/internal/plan/config"
)

// attempts is how often a request is made while S3 answers 500 or SlowDown, as it expects of clients.
// Readers do not wait for that: they ask another region meanwhile.
const attempts = 4

// Objects of up to md5Bytes have the oldest kind of checksum, MD5. It is too slow for media, which has CRC-32C.
const md5Bytes = 16 << 10

// ErrKeepsVersions says that deleting from a bucket frees nothing.
var ErrKeepsVersions = errors.New("the bucket keeps versions, so retention frees nothing; give it a lifecycle rule that expires noncurrent versions")

// S3 is a Store in a bucket. An object goes up in a single streamed PUT: that is atomic, needs no
// buffer, and leaves no parts behind when its writer dies. A stream cannot be rewound, so callers
// retry those. A PUT whose answer was lost gets ErrExists the next time.
type S3 struct {
	client         minio.Core
	bucket, prefix string
}

// NewS3 returns the store in a bucket.
func NewS3(where config.S3) (*S3, error) {
	endpoint, err := url.Parse(where.Endpoint)
	if err != nil {
		return nil, fmt.Errorf("the archive's S3 endpoint: %w", err)
	}
	if strings.HasSuffix(where.Bucket, "--x-s3") {
		return nil, fmt.Errorf("%s is a directory bucket, which does not list in order; an archive needs a general purpose bucket", where.Bucket)
	}
	keys, err := keysFor(where)
	if err != nil {
		return nil, err
	}
	secure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = 128
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds:           keys,
		Secure:          secure,
		Transport:       strictAnswers{liftingKeys{inline.Like(transport)}},
		Region:          where.Region, // if empty, the endpoint's or the bucket's own
		MaxRetries:      attempts,
		TrailingHeaders: true,
	})
	if err != nil {
		return nil, fmt.Errorf("the archive's S3 endpoint: %w", err)
	}
	client.SetS3EnableDualstack(false) // or it would swap Amazon's endpoint for another, which a firewall may not allow
	prefix := strings.Trim(where.Prefix, "/")
	if prefix != "" {
		prefix += "/"
	}
	return &S3{client: *client, bucket: where.Bucket, prefix: prefix}, nil
}

// keysFor looks for a role only where the cluster file asks for one, since that may mean calling the
// host's metadata service. A role's keys are renewed before they expire.
func keysFor(where config.S3) (*credentials.Credentials, error) {
	if where.Role {
		return credentials.New(&roleKeys{issuer: credentials.NewIAM("")}), nil
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("an archive in S3 needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment, or role: true")
	}
	return credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), nil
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
	options := minio.ListObjectsOptions{Prefix: s.prefix + dir + "/", Recursive: true, MaxKeys: limit, FetchOwner: new(false)}
	if after != "" {
		options.StartAfter = s.prefix + after
	}
	var keys, lifted []string
	for object := range s.client.ListObjectsIter(context.WithValue(ctx, liftedKeys{}, &lifted), s.bucket, options) {
		if object.Err != nil {
			return nil, object.Err
		}
		for _, key := range append(lifted, object.Key) {
			if !strings.HasSuffix(key, "/") { // some servers and consoles list folders
				keys = append(keys, strings.TrimPrefix(key, s.prefix))
			}
		}
		if lifted = nil; len(keys) >= limit {
			return keys[:limit], nil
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

// put sends a checksum with every object, which buckets with Object Lock insist on. A large one streams, with a trailer.
func (s *S3) put(ctx context.Context, key string, size int64, body io.Reader, options minio.PutObjectOptions) error {
	if err := checkKey(key); err != nil {
		return err
	}
	if size <= chunkBytes {
		return s.putWhole(ctx, key, size, body, options)
	}
	options.Checksum = minio.ChecksumCRC32C
	_, err := s.client.PutObject(ctx, s.bucket, s.prefix+key, body, size, "", "", options)
	return err
}

// putWhole reads an object first, so that it goes as a plain body with a length, and can be retried.
func (s *S3) putWhole(ctx context.Context, key string, size int64, body io.Reader, options minio.PutObjectOptions) error {
	whole, err := hold(body, size)
	if err != nil {
		return err
	}
	defer whole.release()
	var contentMD5, contentSHA256 string
	if size <= md5Bytes {
		sum := md5.Sum(whole.bytes)
		contentMD5 = base64.StdEncoding.EncodeToString(sum[:])
	} else {
		options.UserMetadata = map[string]string{minio.ChecksumCRC32C.Key(): minio.ChecksumCRC32C.EncodeToString(whole.bytes)}
	}
	if contentMD5 != "" || s.client.EndpointURL().Scheme != "https" { // TLS vouches for media, as it does for a stream
		sum := sha256.Sum256(whole.bytes)
		contentSHA256 = hex.EncodeToString(sum[:])
	}
	options.DisableContentSha256 = true // which only turns off signing in chunks
	_, err = s.client.PutObject(ctx, s.bucket, s.prefix+key, whole, size, contentMD5, contentSHA256, options)
	return err
}

// Settle implements Store. What S3 shows is durable.
func (s *S3) Settle(context.Context, string) error { return nil }

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, key string) error {
	if err := checkKey(key); err != nil {
		return err
	}
	err := s.client.RemoveObject(ctx, s.bucket, s.prefix+key, minio.RemoveObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // Amazon answers 204 for a missing object, and some others 404
		return nil
	}
	return err
}

// Sweep implements Store. A broken PUT leaves nothing. In a bucket with versions a DELETE only hides
// an object. Those versions are the bucket owner's safety net, so a lifecycle rule must remove them.
func (s *S3) Sweep(ctx context.Context) error {
	versioning, _ := s.client.GetBucketVersioning(ctx, s.bucket) // keys that may not ask learn nothing
	if !versioning.Enabled() && !versioning.Suspended() {
		return nil
	}
	rules, err := s.client.GetBucketLifecycle(ctx, s.bucket)
	if minio.ToErrorResponse(err).Code == "NoSuchLifecycleConfiguration" {
		return ErrKeepsVersions
	} else if err != nil {
		return fmt.Errorf("the bucket keeps versions, and its lifecycle rules cannot be read: %w", err)
	}
	for _, rule := range rules.Rules {
		if s.removesOldVersions(rule) {
			return nil
		}
	}
	return ErrKeepsVersions
}

// removesOldVersions reports whether a lifecycle rule reaches every object of the archive. They have no tags, and are of
// all sizes. A deleted object's one version is also its newest, so a rule that spares some of those spares it.
func (s *S3) removesOldVersions(rule lifecycle.Rule) bool {
	filter, and, expiry := rule.RuleFilter, rule.RuleFilter.And, rule.NoncurrentVersionExpiration
	byTag := !filter.Tag.IsEmpty() || len(and.Tags) > 0
	bySize := max(filter.ObjectSizeGreaterThan, filter.ObjectSizeLessThan, and.ObjectSizeGreaterThan, and.ObjectSizeLessThan) > 0
	covers := strings.HasPrefix(s.prefix, cmp.Or(filter.Prefix, and.Prefix, rule.Prefix)) && !byTag && !bySize
	return rule.Status == "Enabled" && covers && !expiry.IsDaysNull() && expiry.NewerNoncurrentVersions == 0
}
