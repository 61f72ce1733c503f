// The settings that docs/protection.md gives for a Clear Key licence server.

/** hls.js makes no request for Clear Key, so this makes one from the playlist's key id.
 * @param {string} _type @param {ArrayBuffer} _data @param {any} context */
function generateRequest(_type, _data, context) {
  const kid = context.decryptdata.keyId.toBase64({ alphabet: "base64url", omitPadding: true });
  return { initDataType: "keyids", initData: new TextEncoder().encode(JSON.stringify({ kids: [kid] })).buffer };
}

/** @type {Record<string, (player: any, url: string) => void>} */
export const clearKey = {
  hlsjs: (player, url) => Object.assign(player.config, { emeEnabled: true, drmSystems: { "org.w3.clearkey": { licenseUrl: url, generateRequest } } }),
  dashjs: (player, url) => player.setProtectionData({ "org.w3.clearkey": { serverURL: url } }),
  shaka: (player, url) => player.configure({ drm: { servers: { "org.w3.clearkey": url } } }),
};
