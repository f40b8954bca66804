// Package formattest has the tests that what one release has signed or stored means the same to every later one.
//
// testdata/formats.txt has the digest of a sample of each format that is signed or hashed. A line may be added, but one that
// a release has had must never change: old evidence would lose its verdict, and honest servers would convict each other.
//
// Each testdata/*.zip has the folders of a small union that has stopped. Its keys are for tests only. When a release
// changes what is stored, add an archive and keep the others:
//
//	go test ./internal/formattest -run Stored -store NAME
//
// Each testdata/killed/*.zip is the directory of a lab whose programs were those of a release. That union has had a restore and
// a proven lie, and was then killed amid payments. This makes such archives, from a clone with its whole history:
//
//	go test ./internal/formattest -run Killed -release COMMIT
//
// testdata/frozen/63a61d31.zip is a union in which that release had frozen two copies after a restore.
package formattest
