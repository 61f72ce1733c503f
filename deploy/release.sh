#!/usr/bin/env bash
# Builds release archives and their checksums from the checked-out commit.
#   deploy/release.sh [FOLDER [OS/ARCH...]]
set -euo pipefail
out=$(realpath -m "${1:-$(dirname "$0")/../dist}")
platforms=("${@:2}")
((${#platforms[@]})) || platforms=(linux/amd64 linux/arm64)
cd "$(dirname "$0")/.."

version=$(go run -buildvcs=true ./cmd/lockstep --version | cut -d ' ' -f 2)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir -p "$out"

for platform in "${platforms[@]}"; do
	export CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/}
	name=lockstep-$version-$GOOS-$GOARCH
	mkdir "$stage/$name"
	go build -trimpath -buildvcs=true -o "$stage/$name/lockstep" ./cmd/lockstep
	git ls-files -z README.md CHANGELOG.md LICENSE deploy docs scenarios ':!:deploy/release.sh' | xargs -0 cp --parents -t "$stage/$name"
	# The journal and the code stay in the repository, so a link to them becomes its text.
	find "$stage/$name" -name '*.md' -exec sed -i -E 's#\[([^][]*)\]\((\.\./)*(journal|internal|cmd|test|audit|bench|experiments|DEVELOPERS\.md|deploy/release\.sh)[^)]*\)#\1#g' {} +
	go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/lockstep | sort -u |
		while read -r module dir; do
			find "$dir" -maxdepth 1 -type f \( -iname 'licen[cs]e*' -o -iname 'notice*' -o -iname 'copying*' \) \
				-printf "\n==== $module: %f\n\n" -exec cat {} \;
		done >"$stage/$name/THIRD-PARTY-LICENSES"
	tar -C "$stage" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$(git log -1 --format=%ct)" -czf "$out/$name.tar.gz" "$name"
done
(cd "$out" && sha256sum "lockstep-$version"-*.tar.gz | tee SHA256SUMS)
