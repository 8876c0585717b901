/** A finger that has gone this many pixels sideways is not scrolling. */
const SIDEWAYS = 10;

/**
 * Lets a tap, a click or a drag on `area` set the slider that lies over it. A finger's first touch does nothing,
 * since it may begin a scroll, for which the browser then takes the pointer away.
 * @param {HTMLElement} area
 * @param {HTMLInputElement} slider
 */
export function scrubWith(area, slider) {
  let from = 0;
  let dragging = false;
  /** @param {PointerEvent} event */
  const seek = ({ clientX }) => {
    const { left, width } = slider.getBoundingClientRect();
    const [min, max] = [Number(slider.min), Number(slider.max)];
    slider.valueAsNumber = min + Math.floor(((clientX - left) / width) * (max - min + 1));
    slider.dispatchEvent(new Event("input"));
  };
  area.onpointerdown = (event) => {
    if (event.button !== 0) return;
    from = event.clientX;
    dragging = event.pointerType === "mouse";
    area.setPointerCapture(event.pointerId);
    if (dragging) seek(event);
  };
  area.onpointermove = (event) => {
    if (!area.hasPointerCapture(event.pointerId)) return;
    dragging = dragging || Math.abs(event.clientX - from) > SIDEWAYS;
    if (dragging) seek(event);
  };
  area.onpointerup = (event) => {
    if (!area.hasPointerCapture(event.pointerId)) return;
    seek(event);
    slider.focus({ preventScroll: true });
  };
}
