{{- /* The nodes of the cluster file that run here, as a JSON list. Each has its own keys, and its role, place and ports. */}}
{{- define "lockstep.nodes" }}
{{- $file := required "give the cluster file: --set-file clusterFile=cluster.yaml" .Values.clusterFile | fromYaml }}
{{- if not $file.sites }}{{ fail (print "clusterFile is no cluster file; check it with `lockstep validate`. " ($file.Error | default "")) }}{{ end }}
{{- $all := list }}
{{- range $site := $file.sites }}
  {{- range $site.stores }}{{ $all = append $all (merge (dict "role" "store" "place" $site.name) .) }}{{ end }}
  {{- range $site.encoders }}{{ $all = append $all (merge (dict "role" "encoder" "place" $site.name) .) }}{{ end }}
{{- end }}
{{- range $region := $file.regions }}
  {{- range $region.packagers }}{{ $all = append $all (merge (dict "role" "packager" "place" $region.name) .) }}{{ end }}
{{- end }}
{{- with $file.source }}{{ $all = append $all (merge (dict "role" "source" "place" "source") .) }}{{ end }}

{{- $here := list }}
{{- $known := dict }}
{{- $zoneOfSite := dict }}
{{- range $all }}
  {{- $_ := set $known .place true }}
  {{- if or (not $.Values.places) (has .place $.Values.places) }}
    {{- $here = append $here (set . "ports" (include "lockstep.ports" (dict "node" . "feedPorts" $.Values.feedPorts) | fromYamlArray)) }}
    {{- if eq .role "store" }}{{ $_ := set $zoneOfSite .place (get $.Values.zones .place) }}{{ end }}
  {{- end }}
{{- end }}
{{- range concat .Values.places (keys .Values.zones) }}
  {{- if not (hasKey $known .) }}{{ fail (printf "the cluster file has no site or region %q; it has %v" . (keys $known | sortAlpha)) }}{{ end }}
{{- end }}
{{- if and (gt (len $zoneOfSite) 1) (ne (len $zoneOfSite) (values $zoneOfSite | compact | uniq | len)) }}
  {{- fail (printf "give each of the sites %v a zone of its own in `zones`, or name one in `places`; two that fail together stop all publishing" (keys $zoneOfSite | sortAlpha)) }}
{{- end }}
{{- toJson $here }}
{{- end }}

{{- /* A node's ports: where others reach it, and where it listens. */}}
{{- define "lockstep.ports" }}
{{- with .node }}
{{- $ports := dict "port" (splitList ":" .address | last | atoi) "targetPort" (splitList ":" (.listen | default .address) | last | atoi) }}
{{- if or (ne .role "encoder") .push }}
- {{ merge (dict "name" "tls" "protocol" "TCP") $ports | toJson }}
{{- end }}
{{- if eq .role "encoder" }}
- {{ merge (dict "name" "frames" "protocol" "UDP") $ports | toJson }}
{{- range $.feedPorts }}
- {name: feed-{{ . }}, protocol: UDP, port: {{ . }}, targetPort: {{ . }}}
{{- end }}
{{- end }}
{{- with .push }}{{ $port := splitList ":" . | last }}
- {name: push-rtmp, protocol: TCP, port: {{ $port }}, targetPort: {{ $port }}}
- {name: push-srt, protocol: UDP, port: {{ $port }}, targetPort: {{ $port }}}
{{- end }}
{{- with .viewers }}{{ $port := splitList ":" . | last }}
- {name: viewers, protocol: TCP, port: {{ $port }}, targetPort: {{ $port }}}
{{- end }}
{{- end }}
{{- end }}
